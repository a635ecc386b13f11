# The index's processor time at 300,000 mutations a second

**What holds now.** The quicker search, the young tables' sections and the flush in one pass are kept. The changes to compaction [lost on an idle machine](#on-an-idle-machine-the-changes-to-compaction-lose), and are now [a patch](../patches/index-cpu-tried.patch).

**The problem.** [Lanes](lanes.md) began at 340,000 mutations a second on 16 cores, and fell to 240,000 as the index grew.

In a profile of `apply-load` beside 6 × 10⁷ old keys, compaction took 32% of all time, and wrote 2,000 bytes for each mutation. Point lookups took about 30% in comparing keys, searching blocks and visiting caches.
Three mutations make about six lookups, and a cached block is seldom in the processor's cache.

## What each change gains

These are µs a mutation, from single runs on six shared cores of a machine with a load average over 100. The first three ran side by side, and the last a little later. The command was
`apply-load --lanes 4 --round-kib 184 --memory-gib 16 --hurry 8 --aged 500 --mutations 8000000`, on tmpfs. Each row adds to the one above.

| | applying | compaction | flush | table bytes written |
|---|---|---|---|---|
| `da1dde4c` | 22.4 | 12.0 | 3.1 | 1,562 |
| more fresh runs, more tombstones and a larger top level, by the memory | 22.8 | 6.2 | 3.1 | 923 |
| search by forks, young tables' sections, one pass in a flush | 19.1 | 6.4 | 2.7 | 923 |
| the top level as before, but large fresh runs pass small levels | 19.9 | 5.9 | 2.8 | 882 |

- **Fresh runs.** One flush has about twice the tombstones that made a compaction due. With 16 GiB, eight runs or a million tombstones did. The price is that a listing on such a voter may have to pass that many. With the default 1 GiB neither changed.
- **Search by forks.** Each entry of a decoded block notes where its key departs from the one before, and with which byte. A search follows those, and fetches one key in place of five or six.
- **Young tables** keep their sections beside their sieves, which saves two of a lookup's four visits to the caches. This and the search were measured only together.
- **A flush** divides its keys among the ranges once. Each range used to compare all keys with its bounds.
- **A wrong first try: a top level of at least 256 MiB.** It gains as much, but by calculation a light load of scattered keys would rewrite up to 2 GiB every 40 s, and not 128 MiB every 20.
  So the size of the fresh runs decides. With 1 GiB that gained nothing: compaction took 10.7 µs against 11.2, and wrote 1,536 bytes against 1,473.
  After these runs we therefore limited it to levels of up to 16 MiB for each further GiB.

## On an idle machine, the changes to compaction lose

These runs had 16 idle cores, a disk and the real clock: `apply-load --lanes 12 --memory-gib 16 --lookups 50000 --aged 1000 --history-mib 1024`, which is beside 6 × 10⁷ old keys. Each pair ran in turn, three times.

| build | seconds | thousand mutations a second | compaction, µs each | table bytes each |
|---|---|---|---|---|
| `f6234c7c`, before all of the changes | 20 | 260 (a busy host), 351, 339 | 5.6, 4.1, 4.4 | about 640 |
| `4e13b870`, with the larger top level | 20 | 310, 357, 336 | 8.1, 7.0, 7.3 | about 1,045 |
| `424f8dcf`, where fresh runs pass levels | 50 | 308, 335, 330 | 7.7, 7.0, 7.3 | 992, 991, 1,033 |
| **the same without its changes to compaction** | 50 | 321, 314, 351 | 4.8, 4.8, 4.4 | 631, 630, 612 |

The rates do not differ, and the changes cost half as much again in compaction and in writing. So we took them out.
The runs above had a hurried clock and a third of the lanes, and there the old rule wrote 1,562 bytes, not 630. We had tuned for that benchmark. We did not find which of its settings makes the difference.

The runs of 50 s went on to 20 million mutations. Without the changes, their last 5 million ran at 281,000, 265,000 and 313,000 a second, and a restart took 6.4, 7.1 and 5.7 s.
One run of `4e13b870` lasted 240 s beside 536 million keys, which was all that the disk held. It averaged 263,052 a second, from 310,000 at first to about 240,000 at the end, and its restart took 9.3 s.
**So 300,000 a second is not held as the index grows.**

## Versions, quotas and stamps

They cost nothing that shows, in a bucket without versions or a quota. In one lane, four runs side by side, applying took 11.4 and 12.4 µs at `ffcd6d6f`, and 11.4 and 12.2 at `da1dde4c`. The tables took 853 bytes a mutation, and then 867.

## The benchmark

It used to wait for each flush, and to give freed memory back after a second. It now does as a voter does, so its rates do not compare with those in [lanes](lanes.md).
At its end it opens the index again, loads the write ids and applies 192 MiB of log, about the most that a voter leaves unflushed. That stands for a restart, less reading the Raft log. In the two later runs above it took 25 and 17 s, on about two cores each.

It has no Raft and no lookahead, and no expiry scans.

## Under faults

Three servers with a `memory_bytes` of 16 GiB took 1.8 million writes, through six kills, three restarts of all and three wipes. That build still let fresh runs pass levels.
Each then listed every acknowledged key rightly, from an index of about 200 MB. So did `da1dde4c` on the same directories.

## Not built

- **Moving a table down without rewriting it.** History and write ids are rewritten at each level, though they overlap nothing. But their tables also hold the tombstones of their oldest rows, and so span all that lies below.
- **Fewer copies of each command.** The allocator takes about 6%, probably since lanes free what others allocated.
- **A lane's lookups in one batch,** so that their cache misses overlap. The visits to the block cache are still the largest item, at 9%.
