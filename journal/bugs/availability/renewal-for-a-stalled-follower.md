# A leader stood again for a follower that had just stalled

**Found by** the simulator, on a seed of nine servers that stall, when a model's change to the rounds gave it another course.

**How it showed.** Four voters were faulty, and the other five served nothing within 20 s. They had a leader after 11 s, which stood again 120 ms later.

**Cause.** A follower that ran for 58 ms in every 293 took the leader's first entries, and stalled. It counted as caught up, since it had been behind for less than 100 ms. So the leader bid for a wide quorum, which that follower missed.
In the moment without a leader, an interrupted inquiry for another faulty voter got priority, and the sound voters stayed out of Raft for a further 10 s.

**Fix.** The leader stands again only for followers that are level with it at that moment.

**What is left.** Any election within 5 s of one that ended a long inquiry can still give that inquiry priority, [now for 6 s](election-after-a-long-inquiry.md).

**Cost.** A wide quorum may come a few ticks later.

**Test.** `a_follower_that_keeps_up_for_a_moment_and_then_stalls_causes_no_election`.
