# A leader counted on a dead incarnation, and stood again and again

**How it showed.** Seeds 7004681 and 7005298 of `1eea4980` took no write for 20 s. All voters restarted during a swap of incarnations, and a swapped server was cut off from one of them.
Every 5 s a leader won, said within 20 ms that more than a bare majority kept up, and stood again.

**The cause.** A [named quorum](../../decisions/quorums.md) names servers, and a new leader presumes for 240 ms that its members keep up. That covered both incarnations of the swapped server, so the dead one seemed to make the outgoing half wide.
The leader gave up its term before it had finished the swap. The next election could not be wide either, and waited 5 s for the cut link before it named a quorum again.

**The fix.** A voter counts towards widening only once it is known to have some of this leader's log. That changes when a leader stands, on which safety does not depend.

**The test.** `a_leader_that_is_named_during_a_swap_does_not_count_on_the_dead_incarnation`, in which 11 of 20 seeds failed before.
