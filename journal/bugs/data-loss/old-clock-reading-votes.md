# The old reading of a wrong clock sided with the next wrong clock

**How it showed.** A server of three was killed while its clock was 40 days behind. When another's fell behind too, 281 of 295 writes were dated 40 days early, so a rule of 30 days would have deleted them.
With fast clocks, dates and the `Date` header ran ahead. That also happened for a moment whenever one clock was put right just as another went wrong.

**Cause.** A server's last reading counted towards [the majority's time](wrong-clock-expires-early.md) until its next, however old and however wrong it was.

**Fix.** A reading that has once been outvoted has no further vote. The clocks that remain may then disagree without a majority, and as always in doubt, dates take the later bound and expiry the earlier.
The state machine also lets only a leader that has heard a majority's clocks set its time back.

**Cost.** None.

**Tests.** `a_server_that_died_with_a_slow_clock_does_not_side_with_the_next_slow_one`, `an_old_reading_of_a_wrong_clock_does_not_side_with_the_next_wrong_one`
and `a_slow_leader_that_has_heard_too_few_clocks_sets_no_date_back`.
