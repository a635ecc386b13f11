# Separate machines, with shorter waits

## The questions

On one machine a PUT now [waits less, for more processor time](waiting-less.md). One machine has no tunnels that cost a core, and no hosts that starve it. One set and ten clients are the smallest cluster that answers these:

1. In turn with `f2a1a64e`, what do a PUT and a GET take at 380 MB/s? Do the added rounds and packs cost more there than their shorter waits gain?
2. Does a set hold 380 and 600 MB/s through fronts? If not, what waits?
3. Does it still carry 7,500 writes and 25,000 reads a second with its leader and four more away, now that work needs permits?

## The machines

There were 25 voting servers and 10 clients, each a virtual machine of 4 cores, behind a tunnel that uses its cores. A client that used a front ran its own, and all used the generator of `f2a1a64e`.
Each build had a fresh cluster, which took the loads in turn, for 12 s each after 6 s of warm-up. The hosts took 4 to 7% from the median server, and 25 to 46% from the worst. No answer was wrong.

A bare round trip of UDP between two servers under load took 1.5 ms at the tenth percentile, 2.7 in the median, 8 at the 90th and 29 at the 99th. At three starved servers the median was 5 to 8.
All of a machine's packets pass one thread, in one queue, so a small message waits behind any burst of bytes. A sync took 1.4 to 3.2 ms.

## At `6a50a139`

These are single runs, of all clients. Our script gave a second cluster the first one's id, so its voters rightly refused their empty disks, and the repeats measured nothing. Times are in ms.

| `live`, MB/s | PUT: median; p99 | of 4 MiB | GET | of 4 MiB | a server's PUT; cover; order | a cover's mean level | our cores |
|---|---|---|---|---|---|---|---|
| 380, direct, `f2a1a64e` | 108; 465 | 165; 537 | 45; 268 | 100; 594 | 99; 36; 42 | 2.9 | 0.64 |
| 380, direct | 98; 717 | 169; 983 | 37; 442 | 107; 860 | 85; 37; 22 | 3.9 | 0.75 |
| 380, fronts, `f2a1a64e` | 81; 222 | 134; 512 | 33; 123 | 65; 330 | 76; 28; 35 | 2.2 | 0.65 |
| 380, fronts | 72; 340 | 131; 1,524 | 23; 206 | 61; 631 | 67; 26; 20 | 3.6 | 0.74 |
| the same, as a cluster's first load | 61; 187 | 118; 444 | 22; 98 | 54; 183 | 56; 20; 20 | | |
| the same, after 100; **held** | 58; 155 | 113; 237 | 20; 79 | 52; 173 | 53; 19; 18 | 2.2 | 0.72 |
| 100, fronts | 38; 99 | 82; 174 | 14; 55 | 38; 268 | 34; 13; 13 | 2.6 | 0.43 |
| 600, fronts, `f2a1a64e` | 135; 383 | 175; 573 | 48; 301 | 82; 778 | 122; 37; 46 | | |
| 600, fronts | one client fell behind | | | | 123; 38; 29 | | |

- **The order takes half as long, and a PUT hardly less.** At 600 MB/s the wait has moved to the body and the pack, which take 56 ms where they took 39.
- **The leader sent 21,000 packets a second, even at 100 MB/s,** and the mean server 3,400. Its machine was the busiest, though it sent the fewest bytes. Rounds that follow what is in flight grow until the tunnel paces them.
- **Covers rose to higher levels,** which send more bytes.

| `mix` at 7,500 through fronts, the leader and four more away for 20 s | failed | PUT: median; p99 |
|---|---|---|
| `f2a1a64e` | 10,746 | 2,261; 13,173 |
| `6a50a139` | 7,795, all at one client | 129; 8,716 |

That client's machine was the slowest, and 9% idle. It carried 105 MB/s of the 166 that it was asked for, while its front used only 29% of the cores. The other nine failed nothing. Their slowest writes took 1.6 to 1.8 s at seven, and 4.6 and 6.4 s at two.

## The next questions

4. With [rounds spaced again](../decisions/rounds-in-flight.md#spacing-them-again), and [large segments placed more carefully](../decisions/largest-segments.md), what does the set hold in three runs?
5. Do [packs by size](../decisions/packs-by-size.md), or packs that wait for less company, shorten the wait before a cover? One machine cannot tell, since its processors are shared.

## At `483324c0`

This was another cluster, with 15 clients, and **far calmer:** its least round trip was 1 ms, and the hosts took 1 to 2% from the median server and 5 to 31% from the worst. So `f2a1a64e` did much better too, and only runs in turn compare.
No request failed, and no answer was wrong. Cells list the runs of all clients, in ms. In three runs one client lost over a fifth of its time, and in the others none.

| `live`, MB/s | build | median PUT | its p99 | median GET | the worst class's p99 | held |
|---|---|---|---|---|---|---|
| 380, fronts | `f2a1a64e` | 47, 45, 47 | 118, 118, 112 | 18, 19, 19 | 201, 246, 181 | 3 of 3 |
| | `483324c0` | 45, 37, 46 | 96, 92, 96 | 17, 13, 19 | 134, 187, 135 | 3 of 3 |
| | with all of packs by size | 36, 36 | 90, 94 | 14, 13 | 147, 170 | 2 of 2 |
| | with `writes_per_batch_in_flight=1` | 36 | 90 | 14 | 130 | 1 of 1 |
| 600, fronts | `f2a1a64e` | 66, 68, 71 | 163, 164, 161 | 23, 26, 26 | 246, 262, 262 | 1 of 3 |
| | `483324c0` | 51, 47, 57 | 133, 114, 136 | 18, 16, 22 | 206, 207, 211 | **3 of 3** |
| | with all of packs by size | 49, 51 | 127, 125 | 17, 19 | 215, 220 | 2 of 2 |
| | with `writes_per_batch_in_flight=1` | 48 | 134 | 18 | 190 | 1 of 1 |
| 850, fronts | `f2a1a64e` | 108 | 274 | 37 | 385 | no |
| | `483324c0` | 74 | 231 | 27 | 354 | no |
| 380, direct | `f2a1a64e` | 57 | 137 | 24 | 222 | yes |
| | `483324c0` | 55 | 143 | 22 | 195 | yes |

**The leader's machine decides more than the rules for packs do.** In the two slower runs at 380 its host took 11% of it, and the order took 18 and 20 ms. In all others the host took 1 or 2%, and the order 13 or 14.

| `mix` at 7,500 through fronts, the leader and four more away for 20 s | failed | PUT: median | p99 | the slowest request |
|---|---|---|---|---|
| `f2a1a64e`, once | 0 | 97 | 224 | 545 |
| `483324c0` | 0, 0, 0 | 75, 68, 59 | 383, 379, 237 | 1,262, 1,442, 1,352 |

The new build's slowest requests take over twice as long. That was not traced.

### Where the time goes

This is the run at 380 MB/s straight to the servers, with the [limits](where-the-time-goes.md#the-machines-and-the-limit) as they were counted before. The first three rows are a typical burst's slowest requests, and the others each server's mean.

| ms | the limit | half of the servers | 90% | the last | the long tail |
|---|---|---|---|---|---|
| a burst's segments are stored | | 117 | 149 | 186 | 37 |
| its playlists are stored | | 121 | 142 | 174 | 32 |
| its segments are read | | 68 | 132 | 251 | 119 |
| a PUT, once its headers have come | 15 | 55 | 63 | 72 | 9 |
| of that, its cover | | 16 | 19 | 23 | 4 |
| of that, its order | 5 | 23 | 26 | 29 | 3 |
| a holder's sync | 1 | 1.3 | 2.3 | 3.7 | 1.4 |
| a GET, until its first byte | 8 | 18 | 21 | 27 | 6 |

| % of a machine's processor time | the quickest 90% | the last 10% | the leader |
|---|---|---|---|
| computing | 10 | 12 | 16 |
| sending: the program's calls of the kernel | 6.8 | 7.7 | 10 |
| sending: tunnels and interrupts | 28 | 32 | 39 |
| idle | 53 | 46 | 33 |
| taken by the host | 2.1 | 2.1 | 2.7 |
| its disk was busy, % of the time | 44 | 46 | 42 |

The last servers had no more requests, and lost no more to their hosts. The same work took more of their processors, so they were slower machines.

## What stands in the way

- **A PUT takes 37 to 46 ms at 380 MB/s, where the aim is 30, and a GET 13 to 19, where it is 16.** The order is still three to four times its limit.
- **The leader still sends 21,000 packets a second,** where `f2a1a64e`'s sends 16,700. Its machine is the busiest, though fronts give it no segments. A write takes three trips, and each of two rounds goes to all 24 followers through one tunnel. Fewer need a change to elections, or rounds that ask only a quick majority.
- **Segments of 4 MiB miss first,** at 850 MB/s. [No price of layers](../decisions/packs-by-size.md) and [no hedge](../decisions/largest-segments.md) has moved them.
- Four sets have not been run.
