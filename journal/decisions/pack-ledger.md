# The ledger of 20 million packs

**What holds now.** Each server keeps a row in memory for every pack of its set, and no periodic task visits them all. Missing
packs are kept in a few ordered groups with running totals, and long tasks go on from a cursor, 2,048 packs at a time. The code
calls this structure `PrunePlanner`, and this entry the *ledger*.

## The problem

Every ping, announcement and round of repair walked all missing packs under one lock. A wiped server refilled 47,000 packs a second at
1.5 million packs and 1,250 at 15 million, and at 8 million its pings were so late that it looked dead a third of the time. Reading the code
showed four more such walks: pruning when floors fall, the sweep for orphans, a reload after a snapshot, and the start, which loaded the whole
table before it served. A year of volumes is 2 × 10^7 packs in each set.

## The options

Only the third was built.

1. **Cache the answers, and walk less often.** Each walk would still hold the lock for seconds, and marks would be as late as the cache.
2. **Keep the ledger on disk.** That saves the memory, but a subscriber has no index, and it would be one more store to keep consistent after a crash.
3. **Group the missing packs by what is held and what is owed.** There are at most about F² groups. A total is then a sum over the groups, marks take
   about 100 searches in each, and the order of repair is a sorted list of runs: the servers' marks have few edges, and between two edges
   the packs of a group are equally safe.

## What else had to change

- **Packs that cannot be rebuilt** would head every round, so they move to groups of their own, and take one repair in eight, in turn.
- **A table is loaded into the ledger in place,** a page at a time, between rounds of applying. The ledger keeps its old state until the last
  page, which is safe because it may lag by any amount. So a server serves long before it is `up`.
- **Covers were unbounded.** We had assumed that applying marks was bounded, since it changes runs of packs and not rows. But a server that
  misses a pack now and then, and has days of repair ahead of it, adds two runs each time. Beyond 256 runs no new step down is made. New packs are
  then pruned as if that server were away, until it has been repaired.
- **The rows are keyed by id,** the order in which they are loaded, and only the ids by serial. With 4 million packs, one run each and side by side,
  that took a server from 759 to 695 MiB and a restart from 9.6 to 7.9 CPU-seconds. About a third of a load is still spent in the map by serial, which is filled out of order.

## Results

`benchmarks/packs`, one run each ([raw](../../benchmarks/results/packs.jsonl)): three servers on tmpfs, beside about 35 writes a second. The 32-core
machine was shared with builds and tests, at a load of 60 to 170, so the times are high and noisy. Every repaired share was compared with the right bytes.

| packs | MiB, settled / peak | restart until serving / up, s | repair, packs/s | own CPU µs a pack | looks that found a server down | slowest write, ms |
|---|---|---|---|---|---|---|
| 200,000 | 123 / 194 | 0.2 / 1.6 | 27,338 | 20 | 0 of 101 | 49 |
| 1,000,000 | 283 / 390 | 0.6 / 3.2 | 25,092 | 21 | 0 of 463 | 65 |
| 2,000,000 | 421 / 566 | 0.7 / 5.0 | 33,698 | 22 | 0 of 683 | 33 |
| 20,000,000 | 2,906 / 3,267 | 4.6 / 39.5 | 21,863, first 240 s | 20 | 0 of 3,146 | 195 |
| 20,000,000, on 20 cores at a load of 60 to 190 | 2,910 / 3,420 | 5.0 / 53.5 | 11,944, to the end | 19 | 0 of 16,842 | 707 |
| 6,000,000, on subscribers | 907 / 934 | 3.2 / 17.6 | 33,071, first 5 s | 22 | 0 of 354 | 62 |
| 20,000,000, on subscribers | 2,818 / 2,898 | 4.4 / 39.1 | 46,989, first 30 s | 23 | 0 of 1,095 | 30 |
| 2,000,000, all pruned at the first start | 514 / 530 | 0.7 / 4.0 | 31,599, first 5 s | 20 | 0 of 135 | 25 |

![Memory, restart and repair against the number of packs](../plots/packs.png)

## What is left

- Memory and the time to be `up` still grow with the packs, as the design allows for volumes. A server should reach 4 GiB at about 2.7 × 10^7 (a projection).
- The servers that helped with the largest repair grew by 360 MiB in its first 240 s. We took that for a leak, but most of it is transparent huge
  pages: over a whole repair of 3 million packs the peak rose by 258 MiB, and by 47 with `MIMALLOC_ALLOW_THP=0`. Over a whole repair of 20 million it rose by 510 MiB.
- A pack that is held above level 0 takes 40 bytes more for each layer, and a sparse one 16.
- A round of repair takes at most 32,768 packs, twice a second. With volumes the disks and links are the limit long before that.
- The shares here are 16 bytes in 1 MiB segments, so these runs say nothing of the cost of a byte, or of a start with a million segments.
- After a start, the search for orphans keeps the set from being `settled` for about 5 s for each million packs.
