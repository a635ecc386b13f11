# Old readings that had never been outvoted outvoted the right clock

**How it showed.** Twice, with three servers. Two ran, one of them 40 days behind. That one died and was put right, and the third started 40 days behind. The server with the right clock then believed the slow ones, by which a leader dates writes, and refused right signatures.
And a machine that had been suspended for 25 s, while another was dead, went on believing its own slow clock.

**Cause.** A dead server's reading counted [unless it had been outvoted](old-clock-reading-votes.md). In the first case there had been too few clocks for that. In the second the reading had been right, but it is carried
forward by the monotonic clock, which had stood still too.

**Fix.** A reading counts for more than 3 s only if F+1 clocks agreed on the time when it arrived. A server that has reason to [doubt its memory](resumed-server-trusted.md), as after a suspension, takes earlier readings only as lower bounds.

**Cost.** After such a doubt, a fast clock beside F dead servers cannot be outvoted, just as after a restart. Dates then take the later bound, and objects expire late.

**Tests.** `an_old_reading_that_no_majority_agreed_with_does_not_side_with_the_next_wrong_one` and `a_machine_that_was_suspended_beside_a_dead_server_does_not_outvote_the_right_clock`.

**Tried against it.** [Random histories](dated-ahead-while-clocks-change.md) of wrong clocks and dead servers.
