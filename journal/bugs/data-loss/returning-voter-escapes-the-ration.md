# A returning voter could still stall writes, and depose the leader

**Found by** a model that audited the tests, and ran the simulator's scenarios on more seeds.

**How it showed.** `writes_do_not_wait_while_returning_voters_catch_up` failed in 3 seeds of 40, and at a later commit in 3 of 120. A write waited for 0.6 to 1.05 s, and in one seed the leader was deposed.

**Cause.** [The ration](../availability/returning-voters-stall-writes.md) took the link's rate to be all the bytes in flight, divided by the time of the last flight. But most of those may have crossed already, or have gone to a dead voter.
So one small, quick append raised the ration from 256 KiB to 10 MB, which was a second of that link.

**Fix.** The time counts from when the first of those bytes was sent.

We first closed three other gaps, found by reading, and then 14 seeds of 200 failed. A voter that has just answered Raft counts as alive, so what it is sent is counted.
A flight that is not known to have arrived shows no higher rate. One whose follower was away meanwhile measures nothing.

**Cost.** While flights overlap, the rate may be underestimated by half. We have not timed a catch-up on real links again.

**Test.** That scenario, which now runs 40 seeds.

## Once more

A change elsewhere shifted the seeds, and in one a write waited for 684 ms. The first append to a voter that was just starting seemed to carry 259 kB in 0.7 ms, on a link that needs 26.
Presumably it was dropped, and only the echo behind it crossed. That raised the ration to 8 MB. Now one flight can at most double it, which costs a fast link a few round trips in each term.
