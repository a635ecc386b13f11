# Each naming waited 5 s again for a voter that was known to be faulty

**How it showed.** Seeds 8001444, 8001454 and 8001600 of `e6070d50` took no write for 20 s. Each spent 6 to 10 s on an inquiry, and 5 s on [naming a quorum](../../decisions/quorums.md).
A faulty voter then kept up for a moment, the leader stood for a wide quorum, and the next naming waited 5 s again. Printing whom each canvass still awaited after 3 s gave two causes.

| cause | seeds | fix | scenario in `bare_majorities.rs` |
|---|---|---|---|
| A voter pinged, but never echoed a ping or never read its disk. Its pings kept it from being absent, and it could never tell the others that they had missed no warning. So it was suspect for good. | all three | After 5.7 s like that it is `Deaf`, and a canvass gives it 0.8 s. | `a_voter_that_pings_and_hears_nothing_…` |
| Two members of the quorum had long been cut off from each other. A fellow member was waited for even when it was absent. | 8001454 | It is not. | `members_that_have_long_been_cut_off_…` |

Both scenarios failed in 6 of 6 seeds, and now write after 1.1 s.

**Why it is safe.** The wait only serves to show that whoever has not agreed is faulty, and the pings have shown that already. The model's timed runs count a voter with a one-way link as absent, which is bolder than `Deaf`.
An inquiry still gives 10 s to a voter that pings while it loads.

**Rejected by reading.** A longer probation before widening leaves the 5 s, and lengthens the time in which one failure costs them. Letting notice run while an absent member has not agreed is unsafe, since that member may not be warning anybody.
So a naming still waits up to 5 s if two members are cut off from each other, and a third voter has only just fallen silent.

## A candidate that could not win kept the others a term behind

Seed 9100661, the only failure of the next 1,500, also fails at `e6070d50`. A voter was cut off from the only two sound ones that could stand. A slow disk granted its pre-votes at once, and its votes too late, so it raised the term every 0.6 s.
The two learned of each term only when their pre-votes were refused, and then waited a whole timeout, by when there was another.

A voter whose pre-vote is refused from a later term now asks again in its turn. That changes only when it stands. `a_candidate_that_hears_too_few_votes_…` failed in 20 of 20 seeds, and now writes within 0.65 s.

## Sources of a snapshot that only ping added up

Each cost 3 s, and up to F could be tried in a row while a bare majority waited for the copy. After one has failed to answer, all are now asked at once, and the silent go last among their equals.
With five such sources among 13 servers, the longest of six waits fell from 9.4 to 4.4 s. With one, it grows by 1 s. The scenario is `sources_that_only_ping_…`.
A source that answers that request and no other still costs 3 s.

## A second reading

The proof needs one sound member of a second named quorum to wait for a sound member of the first. That one is no fellow member, and a sound voter is never `Deaf`, so neither fix shortens that wait. The model checker's 47 default tests pass.
Ticks that make up for lateness can end a notice after 750 ms, so the lease is now 680 ms, to keep the margin of a tenth for clocks.
