# A voter that put off its tail let an acknowledged write be lost

**What holds now.** No holder puts off an answer. A large tail [comes in pieces](../../decisions/tails-in-pieces.md), and the asker allows more time for those.

**How it showed.** Only in the simulator, and in no release. Three of five voters are named, and acknowledge a delete among 100 kB of other writes. One is resumed unnoticed, and the leader dies.
The third is late by 3.2 s, and then by up to 120 ms each way. That is within [the silence limit](../../../docs/guarantees.md#a-voter-that-goes-back-with-its-memory), but in 12 of 12 seeds the deleted key came back.

**Cause.** [To spare slow links](../availability/large-tail-slows-failover.md#the-second-fix), a holder ignored requests for its tail for up to half of its silence limit, if an echo took over 100 ms.
But the askers' deadline had begun before the first request arrived. Their limit may also be shorter than the holder's.

**Fix.** A request is ignored only while a copy for that voter is on its way. A tail over 256 KiB still waits for clear links, for at most 100 ms and two round trips, and is then sent anyway.

| option | of 400 failovers on slow links, over 20 s | |
|---|---|---|
| put a tail off only during a wide election | 0 | More code, and it delays small tails within that election's 60 ms. |
| no tail waits at all | 4 | The median was 5.6 s. |
| **only a large tail waits, and briefly** | 0 | The median is 2.5 s, and the slowest took 17.4. |

**Test.** `a_follower_that_goes_back_for_a_moment_loses_nothing_though_a_late_holder_has_a_large_tail`. The model checker could not see this, since its deadlines have no length.
