# The index: a small LSM tree of our own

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
about 1,650 lines over `lz4_flex`, `quick_cache`, `xxhash-rust` and `postcard`, on the same `Disk` as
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

## What is left

- A listing must step over the tombstones of the last three or four checkpoints. With one prefix being
  deleted at 190,000 keys a second, listing from its head took up to 314 ms; spread over 1,000 prefixes,
  8 ms. Range tombstones would mend it.
- The manifest names every table, and each commit reads and writes all of it.
- A table that can never be read, as with a bad sector, stops the server at each attempt. An operator must empty `index/`.
- Each table keeps its file open, one for about 16 MB of rows.
- A full disk while a snapshot is staged is reported as a failure, as the interface has no other word.
