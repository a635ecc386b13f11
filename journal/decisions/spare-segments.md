# Writing over dead segments

**What holds now.** Under load, the share store keeps up to two dead segment files and writes new segments over them, so that the
file system frees and allocates fewer blocks. [A later change](freeing-blocks.md) reuses files that were emptied by copying too.
Without spares, `live` at 350 MB/s [had a put p99](#on-and-off) of 340 to 532 ms instead of 100 to 118 on ext4 with `discard`.
On ext4 with a journal and no `discard` the gain was smaller: a median of 51 ms instead of 38 to 43.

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

## On and off

Spares, and [upper layers in layer 0's file](rounds-and-syncs.md#one-sync-for-short-lived-packs), both make the store harder to understand. So we
asked whether each still shows a gain, also on a file system with the usual settings, and expected to remove at least one. **Both stay.**

One binary of `d19d100` had a switch for each. It ran `scripts/bench live --rate 350 --warmup 10 --duration 14` with 25 servers on one disk, on an
otherwise idle 32-core AMD EPYC VM. There were three rounds, each with all four settings in a rotating order on both file systems. Every run is given.
The second file system is a fresh ext4 with default options, on a loop device with direct I/O, over a file that had been written in full.

| ext4, no journal, `discard` | put p50, ms | put p99, ms | syncs for each write |
|---|---|---|---|
| both on | (6,390) / 42 / 40 | (10,486) / 118 / 100 | (1.9) / 13.2 / 13.6 |
| no spares | 53 / (4,391) / 56 | 340 / (10,224) / 532 | 10.2 / (2.0) / 9.8 |
| upper layers always apart | 47 / 49 / (6,292) | 103 / 112 / (10,420) | 16.9 / 16.1 / (3.7) |
| both off | 59 / 61 / 70 | 399 / 432 / 465 | 12.6 / 12.6 / 11.1 |

| ext4 with a journal, no `discard` | put p50, ms | put p99, ms | syncs for each write |
|---|---|---|---|
| both on | 43 / 38 / (4,882) | 119 / 99 / (10,289) | 12.8 / 13.8 / (1.6) |
| no spares | (1,597) / 51 / (87) | (8,716) / 129 / (10,158) | (1.5) / 9.5 / (7.0) |
| upper layers always apart | 60 / (1,393) / 63 | 127 / (8,323) / 143 | 14.5 / (2.2) / 12.9 |
| both off | 70 / (3,031) / (5,046) | 713 / (10,224) / (10,289) | 10.3 / (6.3) / (2.7) |

- **Spares keep the tail short where freed blocks are discarded.** Every run without them missed the limit of 250 ms there. With a journal and no
  `discard` the evidence is thin: only two of six runs without spares kept up, with a p99 of 129 and 713 ms.
- **Sharing layer 0's file shortens the median write,** by about 7 ms without a journal and 20 ms with one, where a sync costs more. The runs
  with and without it do not overlap, but there are only two of each. Its effect on the p99 is within the noise without a journal.
- Processor time was 45 to 48 s for each GB in all the runs that kept up.

**The runs in brackets collapsed:** the cluster fell behind, and requests failed after 10 s. That happened in 9 of 24 runs and with every setting,
so we leave them out of the comparison. On the first file system it was always the first run after the machine had done something else.
We did not find the cause then; it was most likely [cold memory](cold-memory.md). With no loop device on the machine, the same load did not collapse in three runs of `d793cbaf` or three of `80c4248`: their put p99 was 98 to 111 ms
and 95 to 141, while the disk took 850 MB/s. So we suspect the work that the other file system left behind, but a cluster that falls behind for that reason is still slow to recover.
