# The restore trusted the lines that a recovery had been in doubt about

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** A write was committed and copied. The recovery undid it, since its bytes were gone, or had a write that never committed at its position. The restore exited with 0 without it, and the guide's next command deleted it from the copy.

**Cause.** The mirror had seen no position from which writes were lost, so the restore took the copy for the older store. But the last lines before that position are [the survivor's uncommitted tail](recovery-applies-dead-entry.md).

**Fix.** Lines after the write that the cluster holds for a key count as undone. A key that has not changed since the copy's position gets the copy's value. And the copy is not taken for older if the log lacks the last line that the mirror read.

**Cost.** After any recovery, the restore compares the headers of every key.

**Test.** `16c6663:a_restore_brings_back_a_write_that_the_recovery_has_undone` and `16c6663:a_restore_brings_back_a_write_whose_position_the_recovery_has_given_to_another`.
