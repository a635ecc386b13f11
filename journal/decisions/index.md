# The index: a small LSM tree of our own

**What holds now.** Every voter keeps the whole index in an LSM tree of our own, in the crate `store`. The Raft log is its only
journal. Its memory, open files, manifest and periodic work are bounded, so that it can hold [a year of keys](#a-year-of-keys); we
have run it with 10^9. One rule below is gone: a full voter [no longer gives up its index](full-voters.md#a-voter-keeps-its-index)
to make room for a snapshot.

## The problem

Every voter keeps the whole index, and applies up to 100,000 mutations a second to it. The Raft log is
its journal, so it needs none, but a crash must return it to exactly one checkpoint. Applying must never
wait for an fsync, because every write's answer waits for applying. Rot must be reported, never served.

## What we meant to use, and why we did not

The plan was `lsm-tree` 3.1.10, the engine under `fjall`, with no journal. Reading its source showed four
things that a wrapper cannot mend:

- Each flush and compaction writes and syncs a version file and its directory under the lock that every
  `get` and `insert` takes.
- The version file's checksum is written but not compared on recovery, and a missing `current` file
  makes a new, empty tree. A table's list of sections is allocated from a count not yet verified.
- Old versions are released in order. A view kept for minutes, as a snapshot sender's is, would pin every
  memtable and table made since.
- It calls the file system itself, so no test of ours could cut its power or fill its disk.

Its table format alone would have done, but that is a hidden, unstable interface. So `store::index` is
about 3,300 lines (1,650 at first) over `lz4_flex`, `quick_cache`, `xxhash-rust` and `postcard`, on the same `Disk` as
everything else.

## Measurements

`crates/store/examples/index_load.rs`, and the same program over the other two: 4 million keys of 50
bytes with values of 80 (40 of them random), a lookup before each change, batches of 100, a checkpoint
every 60,000; then three quarters are deleted. All with LZ4 and 88 MiB of cache; the others with filters
and block indexes pinned. CPU is the whole process's, compaction and the making of keys included.
One run each, side by side, on a 32-core machine with a load average near 13. At a load near 28
our CPU figures were about 40% higher and our slowest batch 32 ms.

| 1,000 streams / random order | ours | `lsm-tree` | `fjall` |
|---|---|---|---|
| CPU per put, µs | 7.3 / 7.5 | 11.7 / 12.8 | 11.7 / 11.4 |
| CPU per delete, µs | 10.6 / 15.4 | 15.0 / 17.8 | 13.4 / 18.2 |
| slowest batch, ms | 8 / 6 | 155 / 198 | 207 / 215 |
| disk when full, MB | 234 / 276 | 242 / 288 | 257 / 303 |
| disk once idle after the deletes, MB | 64 / 76 | 60 / 353 | 83 / 368 |
| peak memory, MB | 125 / 132 | 228 / 256 | 265 / 288 |

We did not trace the others' slow batches, so the lock is only their likely cause.

With 20 million keys ours takes 1,174 MB of disk and at most 122 MB of memory, and opens in under 15 ms
(files in the page cache). A put costs 3.9 µs in one stream and 11.8 µs in 1,000. After 15 million deletes
of the oldest keys, 293 MB (one stream) or 330 MB (1,000) remain, and the first 1,000 keys list in under 1 ms.

The slowest batch in those runs, at a load average near 28, took 117 ms; we did not trace it.

## Choices inside it

- **Checksums live in pointers**, from the manifest down, so nothing is parsed or allocated on the word
  of an unverified byte.
- **Filters and directories are cut into chapters** of 32 blocks and cached, so memory hardly grows
  with the keys.
- **A tombstone weighs as much as the row that it hides**, as estimated from the chapter whose filter
  admits its key; if none does, it is dropped at once. Garbage therefore shrinks with no idle timer.

## Wrong guesses

- We expected about 2 µs a put. A profile was mostly cache misses in key comparisons. A filter on the
  memtable took a put from 8.7 to 7.3 µs.
- Only the compactor freed flushed memtables at first, so they piled up during its long jobs: 384 MB at
  20 million keys in one stream. With the flusher freeing them too it was 105 MB.
- Sinking tables of deletes first, and sixteen at a time, did nothing for the listing below (337 ms
  against 314), and was taken out.

## Inside the simulator

The simulator used to keep a map in place of this index, because the index had a thread and a directory handle of its
own. It now takes the server's `Disk`, and a task of the voter calls `compact` on the blocking pool.

- **A compaction is two calls,** the merge and the commit. The simulator never interrupts a call, so with one call no
  flush or snapshot could have fallen between them, as they do on a real server.
- **A flush that is 24 runs ahead compacts by itself.** It used to wait on a condition variable, which would hang a
  simulation with one thread. Returning "try again" was the other option, but the caller would then have to poll.
- **The caches hash without a random seed.** What is cached decides which reads meet a fault, so replay depends on it.
- **The map stays, as the oracle.** Every row that a server reads is compared with it.

300 seeds took 6.1 s with the map and 8.8 s with the real index and the map (six threads, one run each, on a busy machine).
They made 118,445 compactions, of which 83,002 left three levels or more in use. The change was not timed on a real server.

The first runs found two things. The server weighed its Raft log against the index's *allocated* bytes to decide whether a
snapshot is cheaper, so padding counted as rows. And the simulator ran a killed process's destructors on the disk of its
successor, where an abandoned snapshot removed a new table of the same name. A process's handle on its disk now dies with it.

To see that the simulator can fail the index, we made four mistakes in it by hand.

| mistake | caught as | how soon |
|---|---|---|
| A tombstone is dropped though a lower level has its key | `wrong row` | 7 of the first 7 seeds |
| A table is not synced | `no progress`, `not settled` | 4 of the first 7 |
| A compaction commits after a snapshot has overtaken it | `wrong row` | 2 of 565 |
| The directory is not synced before the manifest names new tables | `not durable` | not in a minute of seeds from 0; the 94th seed from 10,000 |

The last one went unnoticed in a first run of 45 s. A server that finds its index damaged rejoins, which could hide the damage, so the
simulator now also opens the index straight after each power cut. Without mistakes, 15,000 seeds passed, over several builds.

## Files that are missing, old or foreign

`index/` may be a volume of its own, so it can be absent for a while, or be the wrong one. Tests written for that found
five ways in which the index acted on too little evidence.

| before | now |
|---|---|
| Opening removed every file that the manifest did not name, before the server had checked that manifest against its log. | Opening changes nothing. Orphans go at the first compaction, and only if they have our names. |
| A flush wrote its manifest into whatever directory was there, such as an empty mount point. The log then forgot entries that only that manifest covered. | Each commit first reads the last manifest back, and opens its own new tables by name. |
| A rejoin began by emptying the directory. | The old files stay until a checkpoint shows the new incarnation as a voter. |
| Only the manifest named its owner, and a rejoin did not look. | Every table does. A foreign file stops the server, and is never overwritten or removed. |
| A restart could give out a table's name again. | The manifest records the next name. |

Another voter's index would usually be harmless, since it is a prefix of the same history. We refuse it all the same: its
real owner is missing it. An older copy of the server's own is used if the Raft log still reaches back to it, and otherwise the
server rejoins. A stale table needed no new defence, since the manifest holds the checksum of each table's contents.

Keeping the replaced index costs room for two, as any snapshot does. We first kept it even when the disk was full, since it may be
the last copy. But then a full voter that had been left behind never recovered, in about one simulated run in a thousand: it could not apply the
deletes that would have made room. After 10 s it now rejoins and removes its old index, provided that every other voter is running and seated. Our first form of this needed only F+1
of them. A reviewer saw that F full voters could then give up their votes together, after which one lost disk would stop the cluster for good.

## A year of keys

A year at the target rate is 1.2 × 10^11 keys, or about 7 TB of tables. Reading the code showed what would have grown with that.
The middle column is a projection from the sizes in the code.

| | before, at 10^11 keys | now |
|---|---|---|
| tables | 800,000 of 16 MiB, in five levels | Nine levels. A level's tables grow with it up to 256 MiB, which makes about 60,000. |
| open files | one for each table | 64. A replaced table now keeps its name until the last view lets go of it. |
| memory | 15 GB, for the list of every table's chapters | About 250 bytes for each table, or 15 MB, and 120 MiB of caches. The list of chapters has two tiers, and is cached. |
| the manifest | 12 MB, read and written at every commit | At most 512 edits, or 8 KB, against an inventory of the tables that is rewritten when there are more. |
| a start | opens every table | Lists the directory, reads the inventory, and opens the tables that it does not list. |
| sizes and planning | walked all tables, several times a second | Each run carries its totals, and its 64 tables with the densest deletes. |
| the scrub | listed the directory and sorted all tables every second, and began anew at each start | Goes by level and key, saves its place every 64 MiB, and speeds up so that a round takes a month at most. |

**The manifest.** A log of edits, as in LevelDB, was the other option. It would need recovery from a torn tail, and each commit
could no longer read the manifest back to see that the directory is still ours. The inventory is a run of ordinary tables, so
checksums, ownership, the scrub and the removal of orphans cover it with no further code. If there is no room for one, the edits
just accumulate, so a full disk does not stop the commit that would make room, and the next attempt waits for as many edits again.
Beyond 65,536 tables the limit on edits grows with the square root of their number, which balances the cost of commits against that of inventories.

**Large tables** make a compaction long: one table and those below it are over 2 GB, and flushes stall after 24 checkpoints. Such a
compaction therefore pauses between tables, and the fresh runs are merged meanwhile. It keeps its unfinished table open, since
committing at each pause would leave a short table behind each time. On a nearly full disk it still goes in slices, and no table
is larger than 1/256 of the disk.

### Measurements

`benchmarks/index` starts three voters on [generated keys](#how-generated-keys-differ), on one disk. These are two runs of each size
([raw](../../benchmarks/results/index.jsonl)), and one of the code before ([raw](../../benchmarks/results/index-before.jsonl)). The machine
was shared, at a load average near 100 on 32 cores, so only the counts and the CPU time can be compared.

| | empty | 10^7 | 10^8 | 10^8, before |
|---|---|---|---|---|
| index on each voter, GB | 0 | 0.12 | 1.07 | 1.68 |
| open files | 16 | 69, 67 | 80, 80 | 530 |
| memory after a start, MiB | 43, 43 | 43, 43 | 41, 43 | 49 |
| memory after random reads, MiB | | 138, 133 | 178, 175 | 191 |
| peak memory under `live`, MiB | 444, 453 | 521, 518 | 536, 566 | 559 |
| restart with a cold page cache, s | 0.2, 0.4 | 0.2, 0.3 | 0.5, 0.4 | 0.5 |
| cold listing of 1,000 keys, median, ms | | 3.8, 4.2 | 11.5, 3.2 | 8.1 |
| the same, slowest of 100, ms | | 10, 18 | 42, 12 | 34 |
| cold HEAD, median, ms | | 1.1, 0.9 | 1.5, 0.8 | 0.8 |
| read from disk for it, KB | | 14, 14 | 24, 20 | 18 |
| hot HEAD, median, ms | | 0.7, 0.5 | 0.5, 0.5 | 0.6 |
| `live` at 50 MB/s, CPU-seconds per GB | 22.6, 19.9 | 18.5, 21.5 | 21.2, 21.1 | 19.4 |

[The record of those runs](../runs/scaling-runs.md#a-voter-with-a-billion-keys) has later runs of up to 10^9 keys, and their plot.

At 10^8 keys the old code was not yet in trouble, apart from its open files. A single server with 10^9 keys on tmpfs (one run) had 939
tables in 10.7 GB, and a manifest of 56 bytes. It restarted in 0.7 s with 41 MiB, listed 1,000 keys in 6 ms, and had 198 MiB and 78 open
files after the random reads.

The second tier costs no CPU that we could measure. `index_load` with 4 million keys in 1,000 streams took 5.8 and 6.6 µs for a put,
against 5.9 and 6.3 before, and 13.4 and 15.0 µs for a delete, against 11.1 and 15.6.

### Write amplification

This is the bytes of all tables written, over those that flushes wrote. Writing 10^10 keys takes about a day, so `index_load` was run with
checkpoints, tables and levels 600 times smaller, which gives the same tree with 600 times fewer keys. Each figure is one run, from empty.

| stands for | 30,000 streams that append | keys in random order |
|---|---|---|
| 10^8 keys | 9.3 | 12.4 |
| 10^9 | 11.5 | 19.9 |
| 10^10 | 13.0 | not finished in 1,000 s |

So each tenfold growth adds about 2 for streams, and about 7.5 for random keys. At 10^11 that projects to 15 and 35, or 27 and 64 MB/s
written on each voter at 30,000 keys a second. The tree that stands for 10^10 keys had 6,392 tables in six levels, and opened in 13 ms.

A table that sinks takes with it the neighbours that lie above the same larger tables. With that turned off, the appending streams at 10^9
had 13.6 instead of 11.5, and random keys 20.1 instead of 19.9. Deleting three quarters of the keys had 31.7 instead of 14.3, and 38.7 instead of 23.8.

### How generated keys differ

`benchmarks/generate` writes sorted rows straight into tables, in the levels where compaction would have left them. That takes 0.35
CPU-seconds for a million keys and one voter. Tables name their owner, so voters cannot share them.

- **The default rows are empty objects,** with one tag and times in whole minutes. They take 10.7 bytes a key on disk. With `--rows realistic`
  they have a random tag, a checksum and an extent, and take 61. So 10^9 real keys would need six times the disk and the page cache, and
  six times as long to copy or to scrub. A lookup reads as many blocks, but each is larger.
- There are no packs, no history and no tombstones behind them, and the keys are 33 bytes long and very regular.
- `live` writes under a prefix of its own, so the generated tables' key ranges rule most of its lookups out. It shows that a large index
  costs the main job nothing by its mere size. It does not show the deep compactions that a full day of writes would set off.

### What a key takes

The generator had left out each extent's hash. With it, 25 million realistic keys take 81 bytes each, against 62. Half a million real values of 200 bytes, with names of 27 bytes and no headers, took 68 bytes each, and 93 with their history, which is capped. Those were single runs.
The MD5, the hash and the checksum are 36 bytes that nothing compresses. Leaving out the extent's length, its option's tag and the checksum's varint would save about 5, for a second encoding of rows that would have to be read for ever. That was not done.

### Wrong guesses at this size

- We had left shared prefixes to LZ4. Storing only the rest of each key changed nothing by itself (16.7 bytes a generated key), since each row still
  cost LZ4 several short matches. With a block's keys stored apart from its values, realistic rows went from 63 to 61 bytes. The generated ones went to
  10.7, which is partly due to their rounded times.
- A commit first found the tables that it had replaced by searching for each table of the level in every run. That was the largest item in a profile
  of a shrunken tree. It now skips the start and the end that the old and the new level have in common.

## Other ways to hold a year

| option | for | against |
|---|---|---|
| **RocksDB** | It has all of the above, compacts on many threads, and is proven at this size. | It does its own I/O on its own threads, so the simulator could not cut its power or fill its disk. In one earlier comparison, lightly tuned, it took 54 µs a segment against our 28. It needs C++, and 34 CPU-minutes to build. |
| **`lsm-tree` or `fjall`** | They are Rust. | See [above](#what-we-meant-to-use-and-why-we-did-not). |
| **Splitting the keys among groups of voters** | Each voter would hold and apply only a part. | Whether a conditional write takes effect would be known only to its group, so gapless positions would need a second round. Every key would still be on 25 servers, so no disk is saved. |
| **Cold tables as coded values** | They would take 1.9 times their size instead of 25. | The 25 copies are about 0.3% of the bytes that clients store at 0.5 MB a value, and 2.3% at 64 KB. Every read would need a second path, which itself depends on the index. |

We kept our own, because the simulator runs it through every fault, and the growth took about 800 lines. We did not repeat the comparison with
RocksDB afterwards. Two things would change the choice. If one thread can no longer keep up with compaction, measure RocksDB again before building
parallel compaction. If a voter's index nears 100 TB, which is under two years of 64 KB values, code the bottom level.

## What is left

- Compaction has one thread. In the shrunken trees a put cost 15, 16 and 23 µs of CPU in all for streams, and 16 and 27 for random keys. At 30,000
  keys a second there are 33 µs for each. So at 10^11 keys the thread should keep up with streams, and probably not with random keys.
- A compaction goes through the list of tables of its two levels, and a start through all of them. That is 60,000 entries at 10^11 keys.
- A voter whose last run met damage reads its whole index before it starts, which takes an hour or more at 7 TB.
- A table that goes missing under a running server is noticed when it is next opened or scrubbed, no longer within a second.
- A listing must step over the tombstones of the last three or four checkpoints. With one prefix being
  deleted at 190,000 keys a second, listing from its head took up to 314 ms; spread over 1,000 prefixes,
  8 ms. Range tombstones would mend it.

The steps of this mechanism are in [the design](../../docs/design/storage.md#the-index).
