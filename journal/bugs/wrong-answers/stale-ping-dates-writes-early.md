# A new leader dated writes from before its own pause

**Found by** a model that tested [the dates with two bounds](../../decisions/dates-with-bounds.md), before they were released.

**How it showed.** No clock was wrong. Two followers were paused for 15 s, and one then became the leader. For 1.5 s its writes got a `Last-Modified` that was 14 s early, for good.

**Cause.** It first read the pings that had waited for it. Their readings looked like a step back, and the next ones like a step forward, which counts only once it has lasted. That had always held the lower bound back, but nobody had been shown it.
Our first guess was a leader that had heard no majority, and so gave no lower bound. The dates did not fit: they were those of the pause, and not of the last write.

**Fix.** A reading that may be 2 s old is never remembered as a step.
The first fix skipped such a reading only as it arrived, which sufficed for three servers. Among five, the next ping of another peer still had it remembered.
[The black-box checker](../../runs/checking-level-13.md) had met the bug there: after a pause of 3.2 s, 963 writes were dated in doubt, and a value failed a condition on its own date.

**What it does not cover.** A leader that orders a write when it has heard no majority's clocks for 3 s knows no later time than that of the last write. The write shows that, as it once did [beside a slow clock](slow-clock-holds-dates-back.md). We could not bring this about with pauses or restarts.

**Test.** `a_leader_that_was_paused_just_before_dates_no_write_early`, and `pings_that_have_waited_through_a_pause_leave_the_time_in_no_doubt`.
