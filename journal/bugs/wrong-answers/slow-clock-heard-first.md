# A slow clock that was heard first dated writes early

**Found by** two models, as testers, on real servers. It is fixed.

**How it showed.** One clock of three was slow, and all servers restarted. For a second or two, each write got the date of the last write before the restart, for good.

**Cause.** The leader remembers the lowest time that F+1 clocks have shown in the last two seconds, and that was the slow clock's, from when only two had been heard. [The rule that passes over slow clocks](slow-clock-holds-dates-back.md) stood aside as soon as the right ones were a majority.

**Fix.** That rule now always applies, and believes F+1 of the clocks that are not behind the log, or all of them if they are fewer. So it also outvotes a slow clock that is not behind the log.
It takes the best of all moments that F+1 clocks' readings span, where one late reading could hide the only moment before. Clocks span a moment only from their second pings on. If they disagree, the leader orders no write until then.

**Cost.** Beside a wrong clock, the first writes after a restart may wait half a second longer.

**Tests.** `a_slow_clock_that_is_heard_first_dates_no_write_early`, and `slow_clocks_that_are_heard_first_date_nothing_early` for each ping of a start.
