# One `public-read` bucket stopped the last release's backups

**Who found it.** A model that tested the latest fixes against each other.

**How it showed.** After `cluster upgrade`, a bucket got that ACL, and the earlier `backup run` failed with `invalid type: string "listable", expected a boolean`.

**Cause.** A snapshot's JSON had the new ACL in a field that had been a `bool`.

**Fix.** There the field stays a `bool`, and `is_listable` stands beside it.

**Cost.** The earlier release backs such a bucket up with the ACL `private`.

**Test.** `a_listable_bucket_is_shown_as_the_last_release_can_read_it_and_restored_as_it_was`.
