# The last stage of a restore brings back a deleted bucket

**Found by** a model that tested the operator's tools. `f2a1a64e` did not have it, since it doubted every bucket.

**How it showed.** Two buckets were restored in one stage. One was deleted, and the log was trimmed. `restore --keep` brought it back with status 0, or filled its next owner's.

**Cause.** The cluster knows a stage by a hash of its buckets' names. One name can be tried against that, but not every set of names, and a bucket's own mark goes with it.

**Fix.** A stage of several buckets first writes their names to the backup, under `parts/`. A note counts only if its hash is a mark of the cluster's, so those of other clusters do no harm. `prune` deletes it with its head.
Trying the surviving buckets and one more would have needed no note, but misses two deletes. Doubting all buckets after an unexplained mark would have [restored nothing](staged-restore-restores-nothing.md) again, wherever buckets were prepared.

**Cost.** Such a stage needs the right to put, as the manual already asks. A stage of several buckets that `f2a1a64e` has made has no note, so there the bug remains.

**Test.** `buckets_that_were_restored_together_stay_deleted_after_a_trim`.
