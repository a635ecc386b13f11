# The restore trusted a state that had been begun again after the disaster

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** In a drill. A key was set to `on`, `off` and `on`. The cluster's disks were put back to when it was `off`, and the mirror's state directory was lost. The mirror was started again, and refused to replace the key's copy.
The restore then kept `off` and exited with 0, and the guide's next command overwrote the only `on`. In a cluster that had once been recovered, a run with `--start-over` had that effect on any lost overwrite.

**Cause.** A mirror notes the cluster's id before it compares any key. The restore took that note to mean that the copy had nothing from a lost history, and that [the last recovery was the disaster](restore-guesses-the-disaster.md).

**Fix.** The note means that only once the copy has been complete. Until then such keys are named and left alone, as they are with no state.

**Cost.** A restore before the first listing has ended may name more keys.

**Test.** `16c6663:a_restore_does_not_trust_a_state_that_was_begun_again_on_old_disks`.
