# A snapshot's source that only pinged held up a bare majority

**How it showed.** Seed 7005494 of `1eea4980` took no write for 20 s, though it had a leader for the last 10.

**The cause.** After a restart, one of the three sound voters of five needed a snapshot. It chose a source whose pings arrived, and whose replies on the background lane did not. It asked four times, for 10 s in all.
The inquiry had already taken 5 s, and [naming the quorum](quorums.md) 5 more.

**The fix.** A source that has not failed yet, and of which no table is held, gets 3 s for its first answer. If the others do no better and it is chosen again, it gets the full 10 s, so slow sources still serve.

**What is left.** A source whose lane fails after its first answer, while its pings go on, still costs 10 s. So two or more in turn keep a voter from catching up for over 20 s, and a bare majority may need that voter.
A shorter wait would also leave sound sources on slow links, and their tables are of no use with another. The remedy is to ask a second source meanwhile, which was not tried.
`sources_that_fail_after_their_first_answer_hold_up_no_snapshot` is expected to fail.

**The test.** `a_voter_that_the_majority_needs_soon_leaves_a_source_that_only_pings`, in which 2 of 10 seeds failed before.
