# A voter with two lanes could stop applying for good

**How it showed.** Two tests of full voters failed once on a busy machine. With their servers paused at random, 8 runs of 22 failed: a voter said that it was catching up, and never did. The larger rows of history, which we had suspected, played no part.

**Cause.** `Lanes::both` held a lock while its second job ran. If the caller took that job first, the helper blocked on the lock. The job then used the lanes itself, and waited for that helper, which on three cores is the only one.

**Fix.** The job is taken out of its lock before it runs, so a late helper returns at once.

**Cost.** None.

**Test.** `a_late_helper_is_free_for_the_job_that_the_caller_has_taken`.
