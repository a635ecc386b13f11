# After the upgrade, a few ranges of existing values made most writes fail

**Found by** a model, as a tester, on real servers.

**How it showed.** Nine servers with links of 100 Mbit/s held files from before level 13. Beside 40 ranges of 64 KiB a second, which is 2% of the links, 41 of 144 puts were stored, and 49 of 960 ranges served.

**Cause.** A range was admitted by its own leaves. Only then did it find that its extent had no hash tree, and fetched 4 MiB. Every server did that for every extent.

**Fix.** The whole extent is admitted before it is fetched, by a limiter that replaces a fixed budget, and is then cached. Values without hashes pass the same limiter. One server fetches an extent for its whole set, and the others ask it for their ranges.
All 144 puts were then stored, and 926 ranges served. [The decision](../../decisions/escaped-work.md) has the figures.

**Cost.** Every range of such an extent crosses one more link. If its checker freezes, it waits until that is noticed. The first range still takes the whole extent, and a server still forgets a tree after 28 GB of others.

**Test.** `ranges_of_values_without_trees_are_served_and_harm_no_write` in `sim/src/scenarios/floods.rs`.
