# A restore revived an erased null version

A model that tested restores found this.

**How it showed.** On old disks a bucket got versioning, and a client removed an object's only version. `--keep` wrote it again, and named nothing.

**Cause.** Removals counted only for keys with a version on either side, or in a bucket that has versions in the head.

**Fix.** They also count if the bucket has versions in the cluster.

**Cost.** None.

**Test.** `an_object_that_was_erased_after_its_bucket_got_versions_stays_away`.
