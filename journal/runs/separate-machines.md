# The new data plane and order on separate machines

## The questions

On one machine, 25 servers and their clients share 32 cores and have no links. So those runs cannot answer these:

1. Does one set take 30,000 writes a second of 64 KB, or 80% of what its links and disks can carry? And what are the median GET and PUT of `live` there, beside those of `16c6663`?
2. Do 25 real voters order 180,000 mutations a second with a p99 under 100 ms, and clear their backlog within 2 s of losing their leader?
3. Do four sets and their voters hold 30,000 writes and 100,000 reads a second for a minute, while the leader and four servers of every set are killed and return?
4. Does a set cost more among 12 than among 4?

The first two need 25 machines for servers, and enough for clients.

## One set, at `ddca9a68`

There were 25 servers and 14 clients, each a virtual machine of 4 cores, 2 ms apart, behind network tunnels. Their hosts took 0.1 cores from the median server, and 0.9 to 1.7 from the worst.
Servers that only streamed bytes to each other and synced them moved 199 to 348 MB/s each, and 6,700 in all. With the clients' bytes that allows 35,000 writes of 64 KB a second, or `live` at 465 MB/s in its bursts.

These are single runs of 8 or 12 s, in turn, on fresh clusters. Times are the median and the p99, in ms. No answer was wrong, and **no run of either build met the limit of 250 ms.**

| offered | `16c6663` | `ddca9a68` |
|---|---|---|
| `live`, 240 MB/s: put; get; a server's cores | 88, 303; 52, 291; 0.76 | 84, 553; 39, 389; 0.68 |
| 380 | 126, 393; 55, 311; 0.96 | 120, 360; 49, 307; 0.79 |
| 550 | 272, 831; 130, 623; 1.10 | 184, 598; 77, 557; 0.96 |
| 12,000 writes of 64 KB | | all stored; 79, 283 |
| 20,000, and a refused one is given up | 15,846 stored; 285, 659 | 19,762 stored; 144, 471 |
| 28,000, likewise | | 21,982 stored; 264, 668 |
| 20,000, and a refused one is repeated | about 8,000 stored | about 8,000 stored |
| 100,000 empty puts and deletes, over S3 | 62, 2,671; 3,587 failed | 53, 963; none failed |
| 180,000 | | fell seconds behind |

**Refusals that are repeated keep a cluster overloaded.** The first second is slow, since every connection is new, and some writes get `SlowDown`. The clients send those again, with their bodies.
By the third second there were about ten refusals for each stored write, whose bodies filled the links, and that never ended. Those figures are one client's, times 14.

## The same, at `dab52f9b`

Does [the brake on resent bodies](../decisions/overload.md#what-the-brake-gains) end that? These were other machines of the same kind, 3 ms apart, whose hosts took at most 0.8 cores. They are single runs of 8 s, and refused writes were repeated.

| offered | `16c6663` | `dab52f9b` |
|---|---|---|
| 20,000 writes of 64 KB a second | about 6,700 stored, and 85,000 refusals | 17,660 stored, and 32,000 refusals; 1,114, 6,455 |
| 28,000 | | about 13,700 stored, and 55,000 refusals |
| `live`, 380 MB/s: put; get; a server's cores | 95, 311; 47, 261; 0.89 | 94, 238; 37, 179; 0.81 |
| the same, while the leader is killed and returns | | 119, 272; 51, 225; 0.86; none failed, and the slowest put took 489 ms |

So it stores 2.6 times as much, but more load still lowers that. No run met the limits. Questions 2 to 4 are still open.

## Four sets and their voters, at `da1dde4c`

There were 25 dedicated voters of 8 cores, 100 servers of 4 and 48 clients of 4, all 3 ms apart. Clients used only the 100, at random. These are single runs of 8 to 15 s after 8 s of warm-up, on fresh clusters. No answer was wrong.
Times are the median and the p99, in ms.

| offered | build | put | get | slowest write | |
|---|---|---|---|---|---|
| `order`, 180,000 mutations a second | `da1dde4c` | 58, 211 | | 502 | The leader took 3.8 cores and sent 69 MB/s. A follower took 2.9. |
| the same, while the leader is killed and returns | `da1dde4c` | 55, 214 | | 422 | The second of the kill had the full rate. |
| `order`, 180,000 | `16c6663` | | | | No client had finished 7 s after the end. The leader sent 181 MB/s. |
| `mix`, 30,000 writes and 99,000 reads | `da1dde4c` | 322, 2,572 | 182, 1,008 | 10,158 | 75,000 refusals. One client fell behind, and 2 requests failed. |
| the same, with `link_mbit=10000` | `da1dde4c` | 360, 2,195 | 168, 1,106 | 9,372 | 139,000 refusals |
| `mix`, 30,000 | `16c6663` | 297, 1,073 | 155, 799 | 4,391 | 75,000 refusals |
| `mix`, 20,000, while the leader and four of each set are killed and return | `da1dde4c` | 197, 1,925 | 104, 852 | 5,767 | 99,000 refusals |

At 30,000, each server sent 190 MB/s and took 1.15 cores with either build, and its tunnel and disk took 1.6 more. We guessed that the servers paced themselves too low, since one had measured 214 MB/s. Lifting that gained nothing.
The median client's p99 for puts was 987 ms with the new build and 922 with the old, so the difference in the table is one slow client's.

So these machines are too small for question 3. That raises a fifth question, which one set can answer:

5. Does a set of 8-core machines, the size that we recommend, hold its quarter of question 3's load through those failures? And what does it make of question 1?

## One set of larger machines, at `da1dde4c`

There were 25 servers of 8 cores and 16 clients of 4, 3 ms apart. Streaming and syncing bytes, the servers moved 170 to 393 MB/s each, and 7,613 in all. So twice the cores gave the tunnels only a seventh more.
With the clients' bytes that allows 36,500 writes of 64 KB a second. These are single runs.

| offered | build | put | get | slowest write | |
|---|---|---|---|---|---|
| `put`, 28,000, and a refused one is given up | `da1dde4c` | 112, 455 | | 639 | 28,044 stored a second, and 220 refused |
| the same, with `link_mbit=10000` | `da1dde4c` | 79, 326 | | 561 | 27,950 stored, and none refused |
| the same, with defaults | `16c6663` | 260, 659 | | 979 | 24,277 stored |
| `put`, 30,000, and a refused one is repeated | `da1dde4c` | | | | about 12,000 stored; the clients sent 5.5 GB/s |
| `live`, 380 MB/s | `da1dde4c` | 57, 164 | 28, 178 | 457 | 1.06 cores |
| | `16c6663` | 65, 214 | 37, 181 | 385 | 1.23 cores |
| `mix`, 7,500 | `da1dde4c` | 87, 510 | 40, 303 | 872 | |
| the same, while the leader and four more are killed and return | `da1dde4c` | 913, 8,716 | 104, 1,049 | 10,945 | 90 failed |
| the same, routed by key | `da1dde4c` | 136, 664 | 84, 553 | 2,408 | p99 about 100 until the kill |

With five down, `mix` at 7,500 through random servers needs each survivor to send about 245 MB/s, which is more than six of these machines can. Routing by key takes a third of that away.
In that last run most of the wait was for the order. The new leader was the second slowest machine, and had its share of clients too. So question 3 needs dedicated voters and routing by key on links like these.

## Four sets of larger machines

There were 25 dedicated voters and 100 servers, all of 8 cores, and 56 clients of 4. The newer builds' voters had `memory_bytes` at 8 GiB. `mix` was routed by key.
In every run of it, the leader and four servers of each set were killed after a third of the time, and returned after two thirds. These are single runs, on two clusters.

| cluster | offered | build | put | get | slowest write | |
|---|---|---|---|---|---|---|
| A | `order`, 180,000 | `424f8dcf` | 35, 87 | | 319 | A follower took 1.7 cores. |
| A | the same, leader killed | `424f8dcf` | 36, 159 | | 410 | |
| B | `order`, 180,000 | with the ration | 37, 63 | | 121 | |
| B | the same, leader killed | with the ration | 40, 154 | | 319 | |
| A | `mix`, 30,000, 24 s | `16c6663` | | | | It collapsed at the kill, to about 1,000 a second. |
| A | the same | `da1dde4c` | | | | It kept up until they returned, and then stored nothing for 5 s. |
| A | the same, with `link_mbit=10000` | `424f8dcf` | 93, 2,064 | 38, 623 | 11,207 | It kept up, and 27 requests failed. |
| A | 30,000, 60 s | `424f8dcf` | | | | The p99 was about 130 until the kill. It fell behind, and after the return stored 16,000. |
| B | the same | with the ration | | | | The p99 was about 250 until the kill. It then stored 15,000, and later 2,300. |
| A | 20,000, 24 s | `424f8dcf` | 46, 381 | 32, 313 | 782 | |
| B | the same | `424f8dcf` | 65, 811 | 43, 428 | 3,211 | |
| B | the same | with the ration | 61, 598 | 40, 319 | 1,475 | |
| B | 16,000, 60 s | with the ration | 58, 1,139 | 44, 594 | 4,030 | All of that came as they returned. |

These runs found that [returning voters stall every write](../bugs/availability/returning-voters-stall-writes.md), which the ration is meant to mend. Both newer builds still [left refused bodies unread](../decisions/swamped-links.md#why-it-was-withdrawn), which may have deepened the collapse.

## The questions at `3a91c1b5`

### One set

There were 25 servers of 8 cores and 16 clients, 2 ms apart. The servers streamed and synced 206 to 414 MB/s each, and 8,116 in all, which allows 38,900 writes a second. Each figure is of three runs of 8 s, in turn.

| | `16c6663` | `3a91c1b5` |
|---|---|---|
| stored of 30,000 writes a second, if a refused one is given up | 20,222; 21,414; 21,993 | 24,923; 25,932; 28,553 |
| their p99 | 668; 680; 659 | 631; 618; 586 |
| a server's cores | 2.03; 2.06; 2.06 | 1.58; 1.56; 1.58 |
| stored if a refused one is repeated, in one run | | about 14,000 |
| `live`, 380 MB/s: median put | 59; 69; 59 | 62; 72; 71 |
| median get | 32; 39; 34 | 30; 36; 37 |
| p99 of puts | 199; 266; 179 | 176; 222; 199 |
| p99 of gets | 158; 201; 148 | 131; 205; 195 |
| a server's cores | 1.22; 1.21; 1.17 | 0.99; 0.94; 0.91 |

No run met the limit in every class. The medians are no shorter, though `da1dde4c`'s were in one earlier pair. We suspect [thrift](../decisions/calm-loops.md), since the tunnels make these machines look short of processors, but did not test that.

### Four sets and their voters

This was a third cluster like A and B. These are single runs.

| offered | put | get | slowest write | |
|---|---|---|---|---|
| `order`, 180,000, 20 s | 32, 64 | | 139 | A voter took 1.85 cores, and the leader sent 73 MB/s. |
| the same for 12 s, leader killed | 39, 155 | | 324 | The second of the kill had 99% of the rate, and the next a p99 of 70. |
| `mix`, 30,000, 16 s, no failure | 46, 118 | 29, 78 | 465 | **It met the limits.** Each server sent 116 MB/s. |
| 20,000, 60 s, with the failures | 46, 635 | 31, 383 | 1,917 | None failed. The p99 was over 250 in the second of the kill, and in six after the return. |
| 30,000, likewise | 253, 7,209 | 62, 791 | 12,059 | 29,768 stored a second; 3,446 requests failed. Each survivor sent 157 MB/s on average. |

So question 2 is answered yes, with real gateways and empty values, and question 3 no. Two things are in the way. With four of a set down, the slowest machines' links are full.
And the return costs some seconds of long waits even at 16,000. The next run should kill only voters, and then only the others, to tell which return does that.

### Four sets against twelve

Each server had a machine of one core. The 25 voters had 4 cores, and there were two clients for each set. These are single runs of `live`, of 8 s after 12.

| for each set | 4 sets | 12 sets |
|---|---|---|
| 50 MB/s: segments stored a second, for each set | 95 | 93 |
| put; get | 101, 664; 41, 453 | 120, 676; 51, 569 |
| a server's cores; MB/s sent; the most MiB | 0.24; 19.4; 170 | 0.23; 19.5; 175 |
| a follower's cores; the leader's MB/s | 0.23; 6.2 | 0.32; 11.1 |
| 75 MB/s: segments stored a second, for each set | 141 | 139 |
| put; get | 249, 1,352; 123, 1,024 | 330, 1,851; 194, 1,606 |
| 100 MB/s | fell behind | fell behind |

So a set costs the same processor time, bytes and memory among twelve, and its medians are a fifth longer at the lower rate. No request failed at 50 or 75. One core is too little for the limit of 250 ms, even at 50.
The steps are too coarse to show that the highest rate is 90% of linear: they show at least 75%.
