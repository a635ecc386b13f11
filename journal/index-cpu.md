# The index's processor time at 300,000 mutations a second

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

- **Fresh runs.** One flush has about twice the tombstones that made a compaction due. With 16 GiB, eight runs or a million tombstones now do. The price is that a listing on such a voter may have to pass that many. With the default 1 GiB neither changes.
- **Search by forks.** Each entry of a decoded block notes where its key departs from the one before, and with which byte. A search follows those, and fetches one key in place of five or six.
- **Young tables** keep their sections beside their sieves, which saves two of a lookup's four visits to the caches. This and the search were measured only together.
- **A flush** divides its keys among the ranges once. Each range used to compare all keys with its bounds.
- **A wrong first try: a top level of at least 256 MiB.** It gains as much, but by calculation a light load of scattered keys would rewrite up to 2 GiB every 40 s, and not 128 MiB every 20.
  So the size of the fresh runs decides. With 1 GiB that gained nothing: compaction took 10.7 µs against 11.2, and wrote 1,536 bytes against 1,473.
  After these runs we therefore limited it to levels of up to 16 MiB for each further GiB.

## Versions, quotas and stamps

They cost nothing that shows, in a bucket without versions or a quota. In one lane, four runs side by side, applying took 11.4 and 12.4 µs at `ffcd6d6f`, and 11.4 and 12.2 at `da1dde4c`. The tables took 853 bytes a mutation, and then 867.

## The benchmark

It used to wait for each flush, and to give freed memory back after a second. It now does as a voter does, so its rates do not compare with those in [lanes](lanes.md).
At its end it opens the index again, loads the write ids and applies 192 MiB of log, about the most that a voter leaves unflushed. That stands for a restart, less reading the Raft log. In the two later runs above it took 25 and 17 s, on about two cores each.

It has no Raft and no lookahead, and no expiry scans.

## Not built

- **Moving a table down without rewriting it.** History and write ids are rewritten at each level, though they overlap nothing. But their tables also hold the tombstones of their oldest rows, and so span all that lies below.
- **Fewer copies of each command.** The allocator takes about 6%, probably since lanes free what others allocated.
- **A lane's lookups in one batch,** so that their cache misses overlap. The visits to the block cache are still the largest item, at 9%.
