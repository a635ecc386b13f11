# A restore destroyed a write that had left the ETag as it was

A model that tested restores found this.

**How it showed.** During `restore --keep`, a client put the same bytes again, or set tags. The restore replaced or deleted the object, named nothing, and exited with 0.

**Cause.** Its conditions named only ETags.

**Fix.** A write that replaces, removes or tags a version carries a hash of that version's position, tags and lock, which the state machine checks. The restore then fails, and the next one sees a conflict.

**Cost.** One more read for each such write, and a new kind of sender in records of level 12.

**Test.** `a_write_meanwhile_is_kept_although_it_leaves_the_etag_as_it_was`, `random_restores_keep_the_tags_that_clients_set_meanwhile`.
