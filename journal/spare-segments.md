# Writing over dead segments

**What holds now.** Under load, the share store keeps up to two dead segment files and writes new segments over them, so that the
file system frees and allocates fewer blocks. [A later change](freeing-blocks.md) reuses files that were emptied by copying too.
The gain was measured on ext4 without a journal, mounted with `discard`.

## The problem

With 25 servers on one disk, `live` at 200 to 300 MB/s had a median write of 31 to 112 ms, and a p99
of 340 to 530. The slow seconds came every few seconds. The disk's counters showed 1,000 to 6,800
discards in under five seconds, which waited 8 to 12 s in all. Servers fill and remove their segments
in step, and this file system (ext4 without a journal, mounted with `discard`) tells the device of
each freed extent at once.

## Options

25 threads, each writing and then syncing files of its own of 32 MiB, on a busy machine. One run of
1.5 s each. Commits a second in all, and microseconds of CPU for each:

| | 1 KB | 100 KB | 1 MB |
|---|---|---|---|
| append | 23,334 (76) | 9,099 (168) | 1,479 (675) |
| `fallocate`, keeping the size | 23,209 (70) | 9,106 (179) | 1,518 (616) |
| `fallocate` | 27,501 (59) | 9,356 (157) | 1,469 (658) |
| `O_DIRECT` | 21,144 (80) | 10,147 (93) | 977 (183) |
| `O_DIRECT` and `fallocate` | 24,639 (62) | 9,764 (91) | 1,028 (142) |
| **over written blocks** | 36,491 (56) | 14,928 (83) | 1,509 (560) |
| the same with `O_DIRECT` | 36,280 (45) | 14,544 (70) | 1,420 (118) |

We had suspected contention for ext4's journal, and there is no journal here. Preallocation does not
help, since the first write to a block still has to record that it is written. `O_DIRECT` saves CPU
but no time, needs padding that small shares cannot afford, and would send the reads that follow each
write to the disk.

## The choice

Under load up to two dead segments are kept as *spares*, and a new segment is a spare renamed. The
format did not change: a frame's checksum already binds it to its segment's number, so what is left
of the old contents is noise. The rename is made durable first, or after a crash the old footer would
vouch for bytes that are gone; a test fails without that sync. At rest, or when the disk is short,
spares are removed and open segments are cut to size.

At `live --rate 250`, in one pair of runs, the wait for discards fell from 8.5 s to 0.5 s.

## What it costs

- Under load a server may take two segments more, and its open ones their full size.
- After a crash a reused open segment ends in noise, so it is rewritten as a torn one is. The search
  of that noise for frames widens the last of [the store's limits](share-store.md#limits).
- A store that only grows has no spares, and gains nothing.
- Upper layers still cost a second sync, unless [packs are dying young](rounds-and-syncs.md).
