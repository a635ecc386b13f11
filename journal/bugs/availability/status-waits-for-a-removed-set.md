# After a recovery, `status --wait-up` waits for a set that was removed

**Found by** a model that tested the operator's tools. It is still open.

**How it shows.** The lost history had drained and removed a set. After `cluster recover`, `lost` says that every value can be rebuilt,
but the runbook's next step, `status --wait-up`, waits for that set's servers until it times out. It returns once the set has been drained again. Nothing is lost.

**Cause.** The survivor's index still has the set. The search for moved values passes over it, but the status shows it like any set whose servers are down.

**Why it is open.** It was found late, and no fix was built. The command could pass over the sets that `cluster.json` lacks.
But an old copy of that file also lacks a set that was added since, and the command would then call a restart safe while that set is down.
The servers must say in the status which sets the recovery knew to be removed.

**Test.** `the_status_does_not_wait_for_a_set_that_the_lost_history_removed` is expected to fail.
