# After a recovery from another history, the restore put older values over newer ones

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** In review, and then in tests. A cluster was recovered and restored, and the mirror went on. Then a better disk was found, and the cluster was recovered from that.
The restore replaced the newer values of that disk with the copy's, and exited with 0. It did the same after a recovery from the side of a fork that the mirror had not followed.

**Cause.** It took the two histories to be one up to the first lost position. So a key that the cluster had last written at or before the copy's position seemed to be at least as new in the copy.

**Fix.** It looks for signs that they parted earlier: the cluster has skipped the mirror's generation, or lacks a mark or a line from before the loss. It then makes no use of the copy's position.
And it leaves a key alone whose last write the mirror would have copied, and has no note of. One case gave no sign, so it now [asks for proof](restore-misses-an-early-parting.md).

**Cost.** After such a recovery the keys that differ are named, and an operator must choose.

**Test.** `a_restore_keeps_the_newer_writes_of_a_better_disk_that_was_found_after_a_recovery` and `16c6663:a_restore_keeps_the_writes_of_a_recovered_history_that_the_mirror_never_followed`.
