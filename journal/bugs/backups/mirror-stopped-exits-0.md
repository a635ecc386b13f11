# `mirror --once` exited with 0 when it was stopped

**How it showed.** SIGTERM ended a run with 4 of 1,500 objects copied, and the nightly job took that for success.

**Cause.** A signal was a clean stop, whether or not the mirror was meant to catch up.

**Fix.** With `--once`, a stop is an error.

**Cost.** None.

**Test.** `a_single_run_that_is_stopped_before_the_copy_is_complete_fails`.
