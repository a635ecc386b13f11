# A rush on values without hash trees can change the leader

It is open. Nothing is lost, and no answer is wrong.

**Found by** a model, in the simulator, while it fixed [ranges of old values](ranges-of-old-values-stop-writes.md). It has not been looked for on real servers.

**How it shows.** Nine servers have links of 40 Mbit/s, and viewers begin to read ranges of dozens of values from before level 13 at once. The lead changes within two seconds: in 2 runs of 10 with extents of 600 KB, and in most with 1.5 MB.
With 60 of the larger ones, segments took up to 4.5 s. With 15, they did so in 1 run of 10; in the other nine they took under 2 s, and nine in ten ranges were served.

**Cause.** The leader's rounds and pings are late, so it declares itself slow and hands over, or its followers replace it. They probably wait behind fragments: old reads may take all of a link, a large frame is handed over before the last has been charged in full, and hedges do not wait for the inbound link.
A simulated link has one queue without a bound, so it may overstate this.

**No fix yet.** Try leaving a part of each link free of old reads, and passing the leader over as an extent's checker.

**Test.** `a_rush_on_values_without_trees_changes_no_leader` in `sim/src/scenarios/floods.rs` is an expected failure. So is `ranges_of_large_values_without_trees_are_served_and_harm_no_write`, for its segments' times alone.
That has the load with which the earlier fix's scenario began. We had lightened it when it failed, and a reviewer had it put back.
