# Who codes, and what a pack is

**What holds now.** The server that receives a write codes it and sends the shares, and values lie end to end in a pack. The slack
is fixed at 2, so a write does not wait for the slowest two servers. Three things below are
[gone](packers.md#what-went-and-what-stayed): the setting `dispersal = "leader"`, the leader's handing of packs to a peer, and the
adaptive slack.

**Problem.** In the baseline every coded byte left through the leader, and it missed the limits of `live` at 50 MB/s.
These are the trade-offs on the way of a write. All figures are from 25 servers and 12 clients, each on a
4-core virtual machine of its own, with fsync on; [strain.md](strain.md) says how noisy those are.

## The leader, or any server

The baseline (`d21590e`) has the leader code every pack. We expected its link to stop it near 1,700
writes a second of 64 KiB.

| who disperses | code | writes/s, closed loop | `live` at 50 MB/s |
|---|---|---|---|
| the leader | whole fragments | 2,235 | put p99 252 ms: missed |
| the leader | layered | 3,254 | |
| any server | layered | 21,210 and 22,345 | |

The first two rows are about 540 and 465 MB/s out of one machine, where the ceiling program moves 350
each way at once. So the limit was the one we expected, and our figure for the link a little low.

**Any server** is the default, and `dispersal = "leader"` stays as a setting. The change was three
lines, since only the *pack* had ever been forwarded ([shares-first.md](shares-first.md)).

The baseline had a worse fault than being slow. With 4 MiB values it took on 64 packs at once, their
shares overflowed the queues to its peers, each dropped share raised the level, and goodput fell to
under 10 MB/s with 2 GiB resident. Forwarded packs are now limited in bytes.

**Then the leader should do less than the others, not more.** Every request waits for the leader's
small messages two to four times, and those queue behind its bulk bytes: under `live` its typical
round trip was 12.6 ms, where healthy peers had 6.5. So in a set of nine or more it hands its large
packs to a peer, and readers do not fetch large values from its memory. That gave 23,287 and 23,640
writes/s against 21,210 and 22,345 in alternating runs. Under `live` any gain was lost in the noise.

## Values end to end in a pack, or coded one by one

Coding each value alone needs no compaction, since a dead value is a dead pack. We built it
(`3dfd5f5`, reverted by the next commit), keeping one record for each batch and letting the network
layer join the frames.

| | writes/s of 64 KiB | `live` at 650 MB/s, put p99 in ms |
|---|---|---|
| end to end | 21,210 and 22,345 | 667 and 352 |
| one by one | 15,811 and 16,488 | 309 and 254 |

Under `live` a pack holds only one or two segments anyway, and one by one was no worse; those two runs
were even better, though identical runs differed by as much. With small values it is a quarter slower,
every read touches 13 servers where a packed one touches one or two, and every server keeps an entry
in memory for each value instead of each pack. **End to end** stays.

## How long to wait for company

The first batcher had two slots: a value waited until one of the two packs before it was covered.
That batches well, but when dispersal is slow the wait is as long as the dispersal, so the slowest
gateways were slow twice over. Four slots sent nearly one pack for each write (66 a second from each
gateway, 48 messages and 25 syncs for a playlist of 1 KiB) with no better tail.

Now a value waits for the previous pack or 15 ms, whichever is sooner, and a window in bytes bounds
what is in flight. That also mended a real defect: large uploads took turns at the two slots, so with
enough of them none finished before its client gave up.

## The slack

| slack | sent, for each byte | writes/s, two runs |
|---|---|---|
| 0 | 1.92 | 19,680 and 23,596 |
| 1 | 2.08 | 21,483 and 25,093 |
| 2 | 2.27 | 21,210 and 22,345 |
| 4 | 2.78 | 22,409 and 23,291 |

Closed-loop throughput does not tell them apart. Nor does `live` at 800 MB/s, in alternating runs: put
p99 was 423, 378, 301 and 413 ms with a slack of 2, and 247, 329, 626 and 385 with 1.

What decides is failure. A server that is paused is not known to be away for a second, and with a slack
of 1 it uses up all there is, so that every write then waits for the slowest of the rest. **The slack is
2**, at 9% more bytes than 1. A gateway adds up to two more while a tenth of its packs have to be sent
further layers after a wait, and takes them off again when none do. On these machines that made no
difference we could see (370 and 307 ms with it, 442 and 340 without).

The steps of this mechanism are in [the design](../../docs/design/writes-and-reads.md#a-write).
