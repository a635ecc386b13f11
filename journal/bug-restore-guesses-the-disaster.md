# Without its state, the restore took old disks for a cluster that had just been recovered

**How it showed.** In review, and then in a test. A cluster had once been recovered, and was mirrored afterwards. Later its disks were put back from old copies, and the mirror's state directory was lost.
The restore kept the old value of each key that the lost writes had overwritten, and exited with 0. The guide's next command would have overwritten the only copies of those.

**Cause.** With no state, the restore took the last recovery for the disaster, and so every value since then for newer than the copy.

**Fix.** With no state, such a value is taken for newer only if it was put over 20 minutes after its copy was written, which allows for clocks that differ. Any other key that differs is named and left alone, as in a cluster that was never recovered.

**Cost.** With no state, a key that was put after a recovery and within 20 minutes of its last copy needs an operator's decision.

**Test.** `a_restore_without_its_state_does_not_take_old_disks_for_a_cluster_just_recovered` and `without_a_state_a_put_after_a_recovery_is_newer_only_if_no_clock_can_be_that_wrong`.
