# Fewer rounds and fewer syncs

**What holds now.** The *rests* between rounds of Raft are gone, and [one round interval](beat.md) for writes and reads has
replaced them. While packs are deleted soon after they are written, upper layers still go into the same file as layer 0, which
saves a sync. [A later comparison](spare-segments.md#on-and-off) found that this takes 7 to 20 ms off the median write.

## The problem

At 200 to 250 MB/s of `live`, 25 servers on one machine took 14 to 16 cores. Connections between servers were
45% of the profile, switching and waking threads over 20%, and syncs 7%; coding was 1.4%. So the cost is in
the number of messages and commits, not in the bytes. A round of Raft, for writes or for reads, is 48
messages, and on a fast network the next began as soon as one ended.

## Rests

A round that had company is now followed by a rest (since replaced by [a beat](beat.md)): at most 7.5 ms between rounds
of proposals, and 3 ms between rounds of reads, counted from the round's start. A lone request earns none.
The rest ends early once there is a request for every other voter, or it would cap closed loops of reads.

## One sync for short-lived packs

Upper layers have [files of their own](share-store.md#what-a-second-file-costs), so that pruning does not
have layer 0 copied. That is no use when layer 0 is about to die too, as a live segment's is. The store
cannot know that of a new pack, but it knows it of the last ones. Every three bytes that die within twelve
segments of their birth let one byte of upper layers go beside layer 0, in the same write and the same sync.
A store that only grows, or whose packs die old, works as before. The format did not change.

We did not use `sync_file_range` for one file and let the other's sync flush the device: it does not make a
file's length or new blocks durable. Nor did we mingle whenever waste is low, since a small store would then
be rewritten whole at rest.

## Figures

25 servers on a 32-core AMD EPYC VM with one ext4 disk. One binary with switches, three turns, every run given.
`live` ran 6 s after 10 of warm-up. The machine grew slower from turn to turn.

| `live` at 400 MB/s | put p50, ms | put p99, ms | get p99, ms | cores |
|---|---|---|---|---|
| neither | (collapsed) / 77 / 63 | 11,141 / 194 / 193 | 7,668 / 42 / 34 | 12.3 / 20.2 / 20.0 |
| rests | 45 / 63 / 93 | 113 / 180 / 253 | 28 / 45 / 69 | 18.6 / 18.7 / 19.5 |
| both | 37 / 49 / 69 | 135 / 177 / 247 | 34 / 70 / 56 | 19.0 / 19.6 / 21.3 |

The collapse was the first run on a fresh machine, and we do not credit the change with its absence.

| on tmpfs, 512 clients, 2 or 3 s | neither | with |
|---|---|---|
| 64 KiB writes a second | 15,480 / 14,889 / 14,717 | 16,144 / 15,298 / 14,371 |
| reads of 2,048 keys a second | 79,236 / 77,092 / 66,985 | 77,675 / 73,284 / 76,717 |

One sync takes a fifth off the median write. **Neither change moved p99 or the peak rates by more than the
noise.** We had expected more of the rests, but near the limit rounds are slow and full by themselves.

Further from the limit they may save more. At 250 MB/s on a busy Xeon, before a rest could end early, the
servers took 11.4 and 12.5 cores with both changes and 14.4 twice without, and the median read rose from 1.8
to 3.5 ms. But five other runs there, four of them with rests, bogged down under that machine's load, so this is only a hint.
Run side by side at a load average near 200, six times, both versions bogged down alike.

## Applying

`Machine` over the real index, with no network: 1.17 million puts and deletes in batches of ten, on a busy Xeon.
Hashing the draft's changes and sorting them once took applying from 1.58 / 1.55 / 1.52 µs a mutation to
1.40 / 1.47 / 1.35. With flushes and compaction it is 2.3 to 2.4 µs, so one voter could apply several hundred
thousand a second (a projection). Not sorting at all saved 0.25 to 0.35 µs, but slowed the flush and
made the order of changes random. Inside a cluster on shared cores the same work costs about four times as much.

## What is left

The profile of small writes is flat: copies 8% (half of them in and around TLS), MD5 6%, allocation 6%, and
handing work to threads 4%. Multi-buffer MD5, TLS without its buffers, and link-time optimisation were not tried.
