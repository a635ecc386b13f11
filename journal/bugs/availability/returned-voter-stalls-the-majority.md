# A majority waited until a returned voter had applied all that it had missed

**Found by** a model, as a tester, on real servers. It is fixed from level 14.

**How it showed.** One server of three missed 18 million deletes. A second died as the first was started. Nothing was served for 30 to 37 s, even through the server that had never stopped.

**Cause.** A follower kept in memory all that it had yet to apply, so it held its acknowledgements back while its applier was behind. No write was thought to wait for those, since their entries were committed. But the leader's next entry lies behind them all.

**Fix.** Such a follower moves those entries to its archive, acknowledges them, and reads them back as the applier gets there. [The decision](../../decisions/catching-up-in-time.md) has the details. The same run, with 1.2 GB missed, was served after 12.6 s.

**Cost.** The voter writes what it has missed twice, and needs room for it until it is applied. Without that room, and before level 14, it goes at its applier's pace as before. Rot in that part of its archive makes it rejoin.
[The time that the copying takes](needed-voter-copies-too-much.md) still grows with what was missed.

**Tests.** `a_majority_serves_long_before_a_returned_voter_has_applied_what_it_missed`, `a_backlog_outlasts_power_cuts_and_its_voter_makes_a_majority`, `a_voter_whose_backlog_rots_rejoins` and `no_backlog_is_archived_before_level_14`.
