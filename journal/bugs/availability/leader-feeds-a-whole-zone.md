# A leader that needed one returned voter fed nine at once

**Found by** a model, in [a run of 25 real servers](../../runs/a-needed-zone.md). It is fixed.

**How it showed.** A zone of nine returned just as four more servers failed. Nothing was served for 27 s after 14.4 million missed writes, and for 38 s after half as many behind links of 1 Gbit/s.

**Cause.** All nine were sent the archive at the same pace. [Windows](../../decisions/catching-up-in-time.md#a-window-for-each-follower) were meant to put a quorum first, by allowing the others a shorter queue. They evidently do little where each connection has a queue of its own, or where the leader's processor is the limit.

**Fix.** Until it has committed, the leader times each follower over 16 MiB of the archive, and goes on feeding only those that would give it a majority soonest (`consensus/src/voter/driver/race.rs`). Similar runs then took 11.6 and 18.4 s. One build took 28.2 s without this, and 11.9 s with it.
To feed only those that lack least would have brought back [the wait for a slow follower](slow-follower-holds-others-back.md). Here one that slows down loses its place.
A first version fed the two of a wide quorum, and gave the 18.4 s. One is enough, since a leader stands again for a bare majority.

**Cost.** That election, and the others are up later: after 44 s and not 38 in one pair of runs. Each new term begins the timing again.
In the simulator, 13 servers on links of 40 to 100 Mbit/s gained in only some seeds, because their leaders were replaced every few seconds for being slow. Seven servers at 100 Mbit/s served after 10.3 to 12.1 s, and not 14.0 to 14.3.

**Tests.** `a_majority_waits_only_for_those_of_a_returned_zone_that_it_needs`, and `returned_voters_that_are_ahead_and_then_fail_keep_no_other_waiting`.
