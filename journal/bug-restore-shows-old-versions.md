# A restore shows old versions in a bucket that stays public

A model that tested the fixes to restores found this. It is still open.

**How it showed.** A bucket with versions was public on old disks and in the head. Versions from a time when it had been closed were served to anybody while the restore added them.

**Cause.** A version can only be added on top, so each is current until the next one follows. A restore withholds only the public access that the cluster lacks.

**Fix.** None has been tried. Closing the bucket would shut its viewers out until the restore is finished. The fix is a record that adds a version under the current one.

**Cost.** None.

**Test.** `a_version_from_while_a_bucket_was_closed_is_not_public_on_the_way`.
