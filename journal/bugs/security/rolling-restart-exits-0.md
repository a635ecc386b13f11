# A rolling restart that stopped half way exited with 0

**How it showed.** With one host out of reach, the printed loop stopped there, as it should, but with status 0. A script would have taken an upgrade for finished.

**Cause.** It left the loop by `break`, which succeeds.

**Fix.** It is a function, and returns the failure.

**Cost.** None.

**Test.** `the_runbooks_restart_and_inspect_the_machines_that_the_cluster_has_now`.
