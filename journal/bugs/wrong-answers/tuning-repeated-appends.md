# One voter's `[tuning]` made a retried append happen twice

**How it showed.** One voter had `idempotency_keys = 0`. Once it led, a retry got a second position. A huge `cache_bytes` aborted a server at its start.

**The cause.** Nineteen settings had no limits, although the documents promise that the newest million keys are remembered, whatever the settings.

**The fix.** Every setting has limits, and `idempotency_keys` may only be raised. Values that are merely slow stay legal.

**The cost.** A configuration with a value outside the limits no longer starts. The cap on keys is now tested in the simulator, since a real server refuses a small one.

**The tests.** `a_setting_that_would_repeat_appends_or_exhaust_memory_is_refused` and `every_setting_has_a_limit_and_the_error_names_it`.
