# An import sometimes took a long network for a queue

**How it showed.** With round trips of 50 to 200 ms and live writes beside it, an import of 100 packs should pause for less than a second in all. In 7 runs of 200 it paused for up to 1.55 s. No data was at risk.

**The cause.** A server takes the least of its recent round trips for the distance to its peers, and a pack that takes over twice as long for one that has queued. Where round trips vary by themselves, the least of
some hundreds is a fluke, and a few milliseconds either way double the pauses. `678a4b7` had the same weakness, with pauses of up to 0.82 s in 200 runs. We did not trace which later change made them longer.

**The fix.** A round trip counts only if three in a row were as short. In 200 runs, no import then paused for as much as 0.01 s.

**The cost.** A route that becomes shorter is noticed two pings later.

**The tests.** `an_import_does_not_take_a_long_network_for_a_queue`, with its limit, workload and seeds as they always were, and `a_shorter_round_trip_counts_only_once_it_has_been_repeated`.
