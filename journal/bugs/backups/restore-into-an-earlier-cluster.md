# The restore took an earlier cluster that had come back for a new one

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** In a drill. A site was down, so a new cluster was restored from the copy, took writes, and was mirrored. Then the first cluster came back in its place. The mirror stopped, and advised a restore.
That kept all the first cluster's old values and exited with 0, and the guide's next command put them over the newer ones in the copy.

**Cause.** Any cluster but the one in the state was taken to be new, and so all its values to be newer than the copy.

**Fix.** A key whose value differs from its copy, and is dated before that, is named and left alone. This [needs right clocks](restore-trusts-clocks.md).

**Cost.** If a new cluster's clocks are behind the store's, a key that was put there just after its last copy needs an operator's decision.

**Test.** `16c6663:a_restore_does_not_take_an_earlier_cluster_that_has_come_back_for_a_new_one` and `16c6663:another_cluster_is_not_taken_for_a_new_one_if_its_value_is_dated_before_the_copy`.
