# After a recovery, no new queue of `notify` got going

**Found by** a model, as a tester of `f2a1a64e`.

**How it showed.** With another `--state`, as it advised, it sent the old events again and stopped at the same line.

**Cause.** Every `recover` line was a gap, even for a follower that began after it.

**Fix.** A bookmark says where the log ended when its follower first began. An earlier recovery is passed over.

**Cost.** None. An older bookmark stops at any recovery, as before.

**Test.** `a_queue_that_begins_after_a_recovery_gets_past_it_and_an_older_one_stops`.
