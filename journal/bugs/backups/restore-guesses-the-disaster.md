# Without its state, the restore took old disks for a cluster that had just been recovered

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** In review, and then in a test. A cluster had once been recovered, and was mirrored afterwards. Later its disks were put back from old copies, and the mirror's state directory was lost.
The restore kept the old value of each key that the lost writes had overwritten, and exited with 0. The guide's next command would have overwritten the only copies of those.

**Cause.** With no state, the restore took the last recovery for the disaster, and so every value since then for newer than the copy.

**Fix.** With no state, a key whose value differs from its copy is named and left alone, as in a cluster that was never recovered.
At first a value that was dated over 20 minutes after its copy was still kept. Clocks that were 800 s ahead and 800 s behind defeated that, so no date counts now.

**Cost.** With no state, a key that was put after a recovery, and has another value in the copy, needs an operator's decision.

**Test.** `16c6663:a_restore_without_its_state_does_not_take_old_disks_for_a_cluster_just_recovered`, `16c6663:a_restore_without_its_state_passes_over_no_lost_write_although_the_clocks_are_wrong` and `16c6663:without_a_state_no_date_shows_that_a_put_after_a_recovery_is_newer`.
