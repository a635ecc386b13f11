# A backup kept a deleted bucket's versions

**How it showed.** Between two heads, a bucket with versions was emptied and deleted. Later another bucket took its name. A restore put the removed objects into that one, and exited with 0.

**Cause.** A snapshot reports a removal by its version's id only if the bucket has versioning, which a deleted one has not. So the head emptied the key's plain slot, and its versions stayed in theirs.

**Fix.** A bucket that has gone counts as having lost its versioning, so the next head is a base.

**Cost.** That head lists every value. It copies only the new ones.

**Test.** `the_versions_of_a_deleted_bucket_are_in_no_later_head`.
