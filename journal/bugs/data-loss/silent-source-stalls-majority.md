# A snapshot's source that only pinged held up a bare majority

**How it showed.** Seed 7005494 of `1eea4980` took no write for 20 s, though it had a leader for the last 10.

**The cause.** After a restart, one of the three sound voters of five needed a snapshot. It chose a source whose pings arrived, and whose replies on the background lane did not. It asked four times, for 10 s in all.
The inquiry had already taken 5 s, and [naming the quorum](../../decisions/quorums.md) 5 more.

**The fix.** A source that has not failed yet, and of which no table is held, gets 3 s for its first answer. If the others do no better and it is chosen again, it gets the full 10 s, so slow sources still serve.

**The test.** `a_voter_that_the_majority_needs_soon_leaves_a_source_that_only_pings`, in which 2 of 10 seeds failed before.

## Sources that fall silent later

**Found by** a model that read the journal's admitted limits.

**How it showed.** A source whose lane failed after its first answer, while its pings went on, still cost 10 s. Two in turn kept a voter from catching up for over 20 s.

**The fix.** A source that has not failed yet is on trial. If a reply takes 200 ms, it is asked for echoes on the same lane. If neither an echo nor any reply comes for as long as it had served, and for a second at least, it is left.
To begin again then costs less than the wait so far. A fixed shorter wait was rejected, since it would throw away a long copy for a short outage. A source that is chosen a second time, or whose tables an earlier run copied, gets the full wait.

**Cost.** An echo for each slow reply. A sound source whose lane stalls for a second, within the copy's first second, is left too.

**What is left.** Tables are of no use with another source. So sources that each fail late in a long copy still cost a copy each.

**The test.** `sources_that_fail_after_their_first_answer_hold_up_no_snapshot` failed 8 of 8 seeds before. It now also plays F such sources of 5 and of 25, and ones that first give a table: 12 seeds of each pass.
