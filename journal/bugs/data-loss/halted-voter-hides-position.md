# A halted voter hid its position once it had restarted

**Found by** a model that tested forks. The runbook chooses a side by that number.

**Cause.** Only a running server reported it.

**Fix.** A halted voter reads it from its disk, as `cluster recover` does.

**Cost.** Such a voter replays its Raft log at each start.

**Test.** `a_fork_is_reported_when_a_partition_heals`.
