# A snapshot's source that only pinged held up a bare majority

**How it showed.** Seed 7005494 of `1eea4980` took no write for 20 s, though it had a leader for the last 10.

**The cause.** After a restart, one of the three sound voters of five needed a snapshot. It chose a source whose pings arrived, and whose replies on the background lane did not. It asked four times, for 10 s in all.
The inquiry had already taken 5 s, and [naming the quorum](quorums.md) 5 more.

**The fix.** A source that has not failed yet, and of which no table is held, gets 3 s for its first answer. If the others do no better and it is chosen again, it gets the full 10 s, so slow sources still serve.

**What is left.** By reading: each such source costs 3 s, so a larger set with three or more of them could still overrun the 20 s after such a restart. So could a source whose lane fails after its first answer. Neither has been reproduced.

**The test.** `a_voter_that_the_majority_needs_soon_leaves_a_source_that_only_pings`, in which 2 of 10 seeds failed before.
