# The restore passed over lost writes if its state had gone back too

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** In random drills against a model. The mirror's state directory was put back from the same backup as the cluster's disks. The restore did nothing and exited with 0.
The guide's next command would have deleted or overwritten the only copies of the lost writes.

**Cause.** The state said that the copy had nothing newer than the cluster, and the restore did not hold that against what it found there.

**Fix.** The copy's value must be one that the log or the notes account for. If it is not, the key is named, and the restore fails.
A lost write of a value that its key had had before shows by [the stages that the mirror notes](mirror-trusts-old-state.md).

**Cost.** The restore reads the earlier part of the log without a recovery too. If a store has ETags of its own, those keys are named as well.

**Test.** `16c6663:a_restore_does_not_pass_over_lost_writes_because_its_state_has_gone_back_with_the_disks`.
