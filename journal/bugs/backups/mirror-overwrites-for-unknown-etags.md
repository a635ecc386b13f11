# The mirror overwrote a lost write in a bucket that had shown nothing about its ETags

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** In a drill, with another kind of store. The state directory was put back with the cluster's disks, and a bucket's only key had a lost write of a new value. The mirror replaced the only copy of that, and exited with 0.

**Cause.** An ETag that was not the noted one counted only if another key of the bucket had been seen to keep its ETag. That came with the first fix of [another bug](mirror-stops-for-one-buckets-etags.md).

**Fix.** If only its ETag is against an object, the mirror reads it, works out the ETag that a cluster would give it, and holds that against the note (`mirror/src/copier/digest.rs`).
If the store will not give the bytes or the parts, the ETag counts once any object of that kind, in any bucket, has been seen to keep its own.

**Cost.** Until a run has caught up, and during a listing, each object with an ETag of the store's own is read before it is replaced or deleted.

**Test.** `16c6663:an_old_state_destroys_no_new_value_although_no_key_has_shown_that_etags_are_kept`.
