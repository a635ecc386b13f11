# A server that had rejoined in a history that was given up never recovered

**How it showed.** A server outside the first set lost its disk during a fork, and rejoined on the side that the operator then gave up. After the runbook it stayed `recovering` for ever.

**Cause.** Its incarnation was later than the one that the kept history knew. So none of its records took effect, and it did not count as superseded either.

**Fix.** A server that finds an earlier incarnation than its own in a linearizable view rejoins, and keeps its shares.

**Cost.** One linearizable read, if its relay lags just after it has rejoined.

**Test.** `a_server_that_rejoined_in_a_history_that_was_given_up_rejoins_again`.
