# How a server stores its shares

**What holds now.** Shares lie end to end in append-only segment files, now of up to 64 MiB, and an index in memory says where
each layer is. Pruning and deleting change only that index. A file is freed when nothing in it is wanted, after the remainder has
been copied out if need be. Later entries changed what happens to [unreadable shares](unreadable-shares.md), and how
[a store with a million files](many-segments.md) starts.

## The problem

A server appends thousands of shares a second, from 5,042 bytes (a lone 64 KiB value) to hundreds of
KB, and may acknowledge none before it is durable. Most upper layers die within a second. Whole
shares mostly die oldest first, but not always. The code alone takes 1.92x of the promised 2.5x, and
2.33x with four servers down, so there is no room for padding: a 5,042-byte share rounded up to
4 KiB blocks would make 3.1x.

## The design

Shares are packed end to end in append-only segments of 32 MiB, layer 0 in one stream and the upper
layers in another. A catalog in memory says where each layer is. Forgetting changes only the catalog;
reclaiming removes segments in which nothing is held, after copying out the remainder if need be.
`crates/store/src/shares/mod.rs` is the map.

- **No tombstones.** A pack's id always means the same bytes, so a forgotten layer that returns after a
  restart is only surplus, and the caller forgets it again. The one danger is a rotten copy beside its
  repair. "The later segment wins" is wrong there, because the reclaimer's open segment can be later
  than the appender's. So where a restart finds two copies, it reads them.
- **Layers keep the sums that they came with**, ahead of their bytes, and get no second checksum. A
  whole layer, or a range near its start, is one `pread`; any other range is two.
- **Empty layers** are a count on the layer before them. A small pack costs one sync at any level.
- **Footers.** A closed segment ends with a list of its contents, and a restart reads only that. The
  four open segments are scanned, verified and synced. One with any torn or rotten byte is rewritten
  by the reclaimer, not cut short, so there is one path for both kinds of damage.
- **The count of appends** must survive the removal of every segment, also on a full disk. A note would
  need a free block just when there is none, so the count is the name of an empty file.
- **When to copy.** Under load, once waste passes a quarter of what is held plus four segments; when
  quiet, 1/128 of it. Both allow another 512 KiB. The limit is on the total, not on each segment, so a
  few dead shares do not cause 32 MiB of copying.

## What a second file costs

25 threads, each appending 96 KB a commit to files of its own. ext4 on a virtual disk, 32 busy
cores. Commits a second in all, in three runs of one second:

| | runs |
|---|---|
| one file, `fdatasync` | 8,299, 9,890, 11,246 |
| one file, preallocated with `fallocate` | 9,710, 10,598, 11,537 |
| two files (80 and 16 KB), synced in turn | 5,390, 6,453, 6,552 |
| two files, the second's writeback started first with `sync_file_range` | 5,906, 6,711, 7,242 |
| the same with `posix_fadvise` | 5,567, 6,293, 7,695 |

We expected early writeback to hide most of the second sync. It gained less than the runs differ, as
did preallocation, so neither is used, and the disk interface stays small. A second file costs about a
third of the commit rate. We pay it, because with one file every byte of layer 0 would be written a
second time after pruning.

Punching holes was considered and not tried. It frees only whole blocks, which is little among 5 KB
shares, and a hole would need a durable record of its own, or a restart would take its zeros for a layer.

## Figures

From `cargo run --release -p shardwright-store --example share_timing`, on the same machine at a load
average of 9 to 12; one run of two seconds each. Each upper layer is 1/11 of layer 0.

| stores | layer 0 | shares a commit | level | commits/s | MB/s | median | p99 |
|---|---|---|---|---|---|---|---|
| 1 | 5,042 | 1 | 0 | 2,420 | 12 | 0.36 ms | 2.0 ms |
| 1 | 5,042 | 1 | 2 | 1,726 | 10 | 0.54 ms | 1.6 ms |
| 25 | 5,042 | 16 | 0 | 7,588 | 612 | 2.5 ms | 11 ms |
| 25 | 5,042 | 16 | 2 | 5,278 | 503 | 4.2 ms | 11 ms |
| 25 | 40,330 | 8 | 0 | 4,091 | 1,320 | 5.6 ms | 15 ms |
| 25 | 40,330 | 8 | 2 | 3,640 | 1,388 | 6.6 ms | 13 ms |

- Overhead on a 5,042-byte share, sums included: 38 bytes in commits of 16, and 52 alone.
- Reading and verifying one block from the page cache: 1.4 to 3.4 µs. A 400 KB layer: 55 µs.
- Settling after every other pack of 1.2 GB died: 1.2 s, to 1.007 times what is held.
- The catalog takes 78 bytes for each stored layer, and 42 after a restart.
- A restart with 4 million packs in 572 segments, the cache warm: 3.3 s when the catalog was built one
  layer at a time, and 1.7 s now that it is built in bulk. The shares were tiny, in segments scaled to
  match; at 5,042 bytes they would be 20 GB. A cold restart has not been timed.

## Can the tests fail?

Eleven faults were planted, one at a time: a missing sync of a file or of the directory, a trusted
duplicate, an unverified scan, a lost count, and so on. Two survived at first: pruning undone by a copy
in flight, and known rot left on the disk. Each now has a test. Reading the code found a real bug: appends
that outran the scrub kept it from ever returning to old segments. A round now ends where the segments
ended when it began.

## Limits

- Copying needs room. On a disk that is quite full only wholly dead segments are freed, so the server
  must keep a reserve of a segment or two.
- The scrub reads through the page cache, so it sees rot under a cached page only once that is evicted.
- Rot in a forgotten layer is not looked for. If a restart brings the layer back, it is held until a read
  or the scrub reaches it.
- What happens to a layer that fails a read, and how files are named, [changed later](unreadable-shares.md).
