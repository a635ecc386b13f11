# A share store with 1.5 million segments

**What holds now.** A share store starts without opening most of its files, and its periodic work does not grow with their number.

- Segments lie about 1,024 to a directory: in `shares/` first, and then in `shares/0001/` and so on.
- Each directory has a file of *hints*, which are copies of its segments' footers. A start lists the directories, reads the hints, and
  calls `stat` on each segment. It reads a footer only where there is no hint that still applies.
- No periodic task goes over all segments or shares, apart from the scrub. At most 128 segments are kept open for reading.
- The scrub saves its place, and speeds up so that a round takes at most 28 days.

A store has no state outside its own directory, so each drive of a server can have one, with its own start and scrub.

## The problem

A server's year is 2 × 10^7 shares of about 5 MiB, 13 to a segment of 64 MiB. Reading the code showed four things that grew with that:

1. A start read every footer, which is one seek for each segment. It then held three copies of all extents at once.
2. Every round of rechecking, about once a second, listed the one directory and compared it with all known names.
3. The scrub began again at each start. At 4 MiB/s it needs 290 days for 100 TB, so it would never have reached the newer files.
4. Each segment had entries in three B-trees, which ascending keys leave half empty.

Space accounting, `status` and the choice of what to reclaim already used running totals and ordered queues, and open files were already bounded.

## The options

**For the start.** Only the first and the last of these were measured.

| option | device reads at 2 × 10^7 | why or why not |
|---|---|---|
| Read every footer | 1,587,115 | It is the simplest, but takes 266 s here, and hours of a hard drive's seeks. |
| A checkpoint of the whole catalog, and a log | a few large ones | Writing the checkpoint is a periodic task that grows with all shares. Unless every file is looked at too, it vouches for files that are gone. |
| The catalog in a key-value store | a few | Every append would sync a second file, and every cold read would need a lookup on disk. |
| Hints, checked against each file's name and stamp | 46,708 | Chosen. Hints are off the path of an append, and losing them costs only time. |

**For the directories.** Deriving a segment's directory from its number is the obvious way. But a server writes far more segments than
it keeps, so a few survivors would keep many nearly empty directories alive. So a new segment goes to the current directory until that is
full, and then to the first that is at most half full. A segment is valid in any directory, so an operator may put a lost file back anywhere.

## Why a hint is safe

A hint replaces one read of a footer, and has no other authority.

- The listing of the directory decides which segments exist, so a hint never vouches for a missing file.
- A hint bears the file's length and its `ctime`, and is ignored if either has changed. The length alone would accept a file that was
  copied back and lost its bytes in a power cut, and copying tools preserve `mtime`. The price is one slow start after a disk has been copied.
- A segment that is marked as suspect is verified, whatever its hint says.
- Before a segment that is known only by its hint is freed, its footer is read and compared. If they differ, the server removes the hints and stops.

One thing is noticed later than before: a footer that has rotted on the medium is now found by the scrub, like rot in the shares, and not at the start.

## The scrub

Its place is the name of an empty file, which can be renamed on a full disk. The name has the number of the current segment and that of the
round's last one. Without the second, a server that restarts often and appends faster than it scrubs would never return to its old segments.
The place is saved after every eight segments' worth of bytes. The rate is the largest size that the store has had in this round over 28 days, and at
least `scrub_bytes_per_s`. That is 8 MB/s for a drive of 20 TB. Time in which the server is down is not made up for.

## Figures

`benchmarks/share-store 2e5 2e6 2e7` runs the store by itself, on ext4 in a loop device with direct I/O, which is mounted afresh for each cold
start. The shares have 16 bytes, since neither a start nor the upkeep reads them. After each start every share's level is checked. The machine was
shared, at a load average of 75 to 95 on 32 cores, so trust the counts more than the times. [Every run](../../benchmarks/results/share-store.jsonl) is given.

| shares | 2 × 10^5 | 2 × 10^6 | 2 × 10^7 |
|---|---|---|---|
| segments | 15,385 | 153,847 | 1,538,462 |
| cold start, s | 0.29, 0.31, 0.43 | 3.7, 3.7, 3.4 | 33.0, 32.8 |
| of which CPU, s | 0.18, 0.19, 0.26 | 2.2, 2.8, 2.2 | 25.9, 23.7 |
| warm start, s | 0.10, 0.10 | 1.3, 2.0 | 17.4 |
| cold start without hints, s | 2.5, 2.9 | 31, 35 | 266 |
| device reads, with hints | 554 | 4,753 | 46,708 |
| device reads, without | 15,835 | 158,307 | 1,587,115 |
| memory after the start, MiB | 14 | 111 | 1,082 |
| at its peak, MiB | 22 | 196 | 1,937 |
| most open files in 10,000 scattered reads | 129 | 129 | 129 |
| CPU for an idle round of reclaiming and rechecking, ms | 3.2 | 2.5 | 3.7 |
| CPU to free a segment, µs | 45 | 81 | 72 |

A profile of the warm start at 2 × 10^6 is flat: its largest item is sorting, at a tenth.

## What is left

- **Hard drives were not measured.** Most of the remaining reads seem to be blocks of directories, since a file system with 1 KiB blocks needs
  [nearly four times as many](../../benchmarks/results/share-store-1k-blocks.jsonl). As a projection, at 8 ms for each read, a year in one store
  would start in six minutes, and 24 drives that start side by side in 16 s. A full drive of 20 TB would take 75 s, or a quarter of
  that with segments of 256 MiB.
- A round of rechecking lists `shares/` and about one other directory. So with 1,500 directories a file that vanishes is missed
  after up to 25 minutes, unless a read meets it first. Listing `shares/` grows by one name for every thousand segments.
- When a segment's footer cannot be read, its shares are still found by one pass over the catalog in memory. Only damage causes that.
- Segments with over 1,024 extents get no hints, which bounds the size of a file of hints.

## What failed

Running the store's model with smaller segments found [an older bug](../bugs/earlier.md) that could free a layer which had been unreadable at a start.
