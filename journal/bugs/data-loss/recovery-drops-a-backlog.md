# A recovery destroyed the backlog of a voter that it did not go on from

**Found by** a model, as a tester. It came with level 14, at which a voter acknowledges entries that only its archive has.

**How it showed.** A returned voter had stored four million writes, and applied a fifth of them. The cluster was recovered from another disk, which then failed. Put back as the runbook says, the first voter's state lacked 161 of 202 keys.

**Cause.** Its Raft log and index were set aside, but not `archive/`, which the new log emptied.

**Fix.** That is set aside too.

**Cost.** Its room on the disk, until the operator deletes it.

**Test.** `a_recovery_keeps_the_archive_of_a_voter_that_it_does_not_go_on_from`.
