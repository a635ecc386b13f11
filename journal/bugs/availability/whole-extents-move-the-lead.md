# A rush on values without hash trees can change the leader

**Found by** a model, in the simulator, while it fixed [ranges of old values](ranges-of-old-values-stop-writes.md). It has not been looked for on real servers.

**How it shows.** Nine servers have links of 40 Mbit/s, and viewers begin to read ranges of dozens of values from before level 13 at once. The lead changes within two seconds: in 2 runs of 10 with extents of 600 KB, and in most with 1.5 MB.
With 60 of the larger ones, segments took up to 4.5 s. With 15, they did so in 1 run of 10; in the other nine they took under 2 s, and nine in ten ranges were served.

**Cause.** Hedges did not wait for the inbound link. One late fragment of 300 KB brought five more at once, which made other reads late. The trace showed 900 ms of frames queued for one server, and pings and rounds waited behind them. The outbound links, which we had also suspected, had under 70 ms.

**Fix.** Every request for a fragment waits for its turn, and that wait makes no holder late (`read/stripe.rs`).
That passed the test's two seeds, but 10 of 20 still changed their leader. Followers replace one that has not answered for some 40 ms, and one fragment takes its link for 60. So they now allow for a fragment on a paced link, and the leader is no extent's checker. The last alone left 7 of 20.

**Cost.** On a full link, a hedge or a rebuild waits behind older requests' fragments. A stalled leader is replaced later by a fragment's time: by calculation 3 ms among 25 at 1 Gbit/s, and 54 ms at 50 Mbit/s.

**Tests.** `a_rush_on_values_without_trees_changes_no_leader` and `ranges_of_large_values_without_trees_are_served_and_harm_no_write`.
