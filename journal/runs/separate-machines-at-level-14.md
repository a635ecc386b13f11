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
