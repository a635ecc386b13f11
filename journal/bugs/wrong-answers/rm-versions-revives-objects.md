# `rm -r --versions` brought deleted objects back, and forms mishandled users' text

Both were found before their release.

**How it showed.** An object had a legal hold, and had then been deleted. `rm -r --versions` removed its delete marker, and was refused the held version. A GET then gave 200 with
the bytes that had been taken down. An overwritten key went back to its locked older value in the same way, and so would any key whose versions an interrupted run had only begun.

**Cause.** The command deleted in the listing's order, which is newest first.

**Fix.** A key's newest version goes after all its others, and only if they have all gone. That takes a second DeleteObjects for a page that has older versions.
Removing everything that can go, and then adding a marker, was rejected: the old value would be served in between, and for good if the command were stopped there.

**Test.** `rm_brings_back_no_deleted_object_whose_old_version_is_locked`. `rm_empties_a_bucket_with_versions_but_for_what_is_locked` had expected only the held version to stay, and now names both.

## Forms

`tests/interop/forms.py` has all three.

| how it showed | cause |
|---|---|
| Chromium's form with the title `Café` got 400, though a PUT may have that header. | The conversion from a string takes only ASCII. |
| A value that ended with a blank was stored with it, and a restore dropped it. | No PUT can send one, so nothing else expects it. It is now trimmed. |
| `${filename}` in `Content-Disposition` or metadata was stored as it stood. S3 replaces it. | Only the key was looked at. The replacements may now add 20 KiB in all, since they are made before the signature is checked. |
