# Abandoning a history brings back the keys that it revoked

**This is open.**

**How it shows.** More than F failures have forked the history, and a key is revoked on one side. The operator keeps the other side, and the key works again. Tokens, policies and lifecycle rules are in the same state, so they go back too.

**Cause.** `cluster recover` suspends all access, but a fork is resolved by removing files, and no record marks the choice.

**A fix** needs a command that chooses the history, and orders the same suspension before any client is served. Until then the runbook has the operator repeat the other side's changes from its audit trail.

**Test.** `a_key_that_the_abandoned_history_revoked_stays_revoked`, an expected failure.
