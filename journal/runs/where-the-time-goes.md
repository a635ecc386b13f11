# Where the time goes, at the customer's size

## The questions

One machine cannot carry the customer's load, and has no links and no slow hosts. So:

1. At 1.9 GB/s of `live` on four sets and their voters, how far is a request from the least time that these machines allow, and where is the rest spent?
2. Are the machines busy, is it a tail of a few, or do they wait for each other?
3. What ends first at 30,000 writes and 100,000 reads a second, when the leader and four servers of each set are away?

The design's size for that load is four sets, so no smaller cluster answers them.

## The machines, and the limit

There were 25 dedicated voters, four sets of 25 and 56 clients. Each was a virtual machine of 4 cores and 16 GB, 2 ms from the others, behind tunnels that use its cores.
That is the full size for 1.9 GB/s and for 100,000 reads a second. The 1,000 machines for 30,000 real segments a second were not run.
The hosts were calm: they took under 1% from nine machines in ten, and 10 to 46% from three. Every figure is a single run, of a plain release build, with each request sent to its key's server. No answer was wrong.

`benchmarks/record-machine` ran on every machine, and `benchmarks/time-table` made the tables.

**The rate's limit.** When they only streamed bytes to each other and synced them, the 100 servers moved 235 to 339 MB/s each, and 29,800 in all. A byte of `live` must be sent 1.92 times to holders and 3.05 times to readers, and bursts are 1.75 times the mean. So the limit is 3,400 MB/s.

**A request's limit** counts 2 ms for each round trip, 1 ms for each sync, and bytes at the median server's 299 MB/s.

| | what it needs | ms |
|---|---|---|
| a PUT of 0.5 MB | the client's trip and body; the shares' trip, bytes and sync; a trip to the leader, and its round with a sync | 15 |
| a GET of it | the client's trip and body; a trip to the leader, and its round | 8 |
| a delete | the client's trip; a trip to the leader, and its round with a sync | 7 |

## The main job, at `5e84dde6`

`live` held 1,900 MB/s for 20 s within its limits, which is 56% of the rate's limit. So did `ef3e5266`. No higher rate was tried.

| median; p99, in ms | the limit | `ef3e5266` | `5e84dde6` | at 600 MB/s, through random servers |
|---|---|---|---|---|
| PUT | 15 | 60; 133 | 62; 151 | 35; 89 |
| GET | 8 | 32; 91 | 32; 87 | 23; 70 |
| delete | 7 | 38; 81 | 39; 80 | 19; 47 |
| PUT of 4 MiB | 51 | 87; 236 | 94; 232 | 64; 154 |

A server has finished a phase of a burst when its slowest request of that class has been answered. The first three rows are the median burst's, from when that request was due. The others are each server's mean.

| ms | half of the servers | 90% | the last | the long tail |
|---|---|---|---|---|
| a burst's segments are stored | 119 | 172 | 297 | 125 |
| its playlists are stored | 94 | 128 | 192 | 64 |
| its segments are read | 88 | 139 | 302 | 163 |
| a PUT, once its headers have come | 56 | 64 | 82 | 18 |
| of that, its pack's cover | 12 | 14 | 21 | 7 |
| of that, its record's order | 25 | 27 | 34 | 7 |
| a holder's sync | 1.0 | 1.3 | 1.8 | 0.5 |
| a GET, until its first byte | 25 | 28 | 37 | 9 |

| % of a machine's processor time | the quickest 90% of servers | the last 10% | the leader | voters | clients |
|---|---|---|---|---|---|
| computing | 7.5 | 8.0 | 11 | 7.2 | 2.5 |
| sending: the program's calls of the kernel | 7.5 | 7.8 | 6.2 | 3.2 | 2.2 |
| sending: tunnels and interrupts | 23 | 24 | 32 | 8.1 | 20 |
| idle | 62 | 58 | 50 | 81 | 74 |
| taken by the host | 0.4 | 2.3 | 0.9 | 0.2 | 0.4 |
| its disk was busy, % of the time | 31 | 31 | 4 | 3 | 0 |
| MB/s sent | 100 | 101 | 24 | 1.5 | 34 |

**They mostly waited, and for each other.** A typical request took four times its limit on machines that were 62% idle. A GET found its bytes in memory 99.97% of the time, so its 25 ms are the wait for its relay and the leader's round, where 4 would do.
A PUT waited 25 ms for the order, where 5 would do, and 19 for its body and a fuller pack. Only its cover was within twice its limit.
The last servers had the same work as the others, on machines whose hosts took a little more.

## Through failures, at `5e84dde6`

`mix` wrote 30,000 values of 64 KB a second and read 99,000, an eighth of them old, for 90 s. After 45 s the leader and four servers of each set were killed, and they were started 20 s later.
Every five seconds stored over 29,600 a second. **One request failed,** 19,413 were refused and repeated, and the slowest write took 8 s. The median and p99 were 83 and 541 ms for writes, and 38 and 295 for new reads.

| half of the servers; 90%; the last, in ms | before the kill | while they were away |
|---|---|---|
| a PUT, once its headers have come | 63; 74; 413 | 107; 141; 453 |
| of that, its pack's cover | 18; 21; 236 | 41; 56; 265 |
| of that, its record's order | 21; 24; 45 | 27; 31; 71 |
| a GET, until its first byte | 27; 33; 93 | 42; 55; 176 |
| the quickest 90%: computing; sending; idle, in % | 10; 37; 52 | 14; 48; 37 |
| MB/s that each sent | 111 | 161 |

**The tail was one machine.** Its host took 46% of its time. It measured its link at 103 MB/s, paced itself to that, and refused 145 of its 300 writes a second, and 304 of 360 during the outage. A second one, which lost 30 to 36%, refused up to 126.
The 97 others refused almost none. A refused write was sent again after a pause, so the slowest write of a typical two seconds took 650 ms even on sound servers, which had got it second.

## What that tells us to do

1. They wait: shorten the rounds between subscribers, relays and the leader, and the wait for a pack.
2. The tail is one or two slow gateways: clients must leave those at once, and need no pause when another server has room.
3. The tunnels cost three times the program, mostly by the packet: the leader's 24 MB/s cost as much as a server's 100. Fewer messages gain more here than cheaper bytes.

## The next questions

4. Do clients that leave a refusing server end that tail, and what do their write ids and hedges cost at this size?
5. What do overlapping lookups take off a GET?
6. What ends first at 2,700 MB/s, which is 80% of the rate's limit?

## With steering, on starved machines

This was another cluster of the same size, 3 ms apart, whose hosts took 9% from the median server, 35% at the 90th percentile and 62% from the worst. Its servers streamed 118 to 321 MB/s each, and 24,000 in all, so the rate's limit was 2,760 MB/s.
Build S is `b4f11f43`: its generator steers as our client does, values stay in free memory, and lookups overlap.

Two or three clients lost over half of their time in each run, and fell behind by themselves. So each row gives all 56 clients, and then the 43 to 47 that lost under 30%. **No run met the limits.**

| median; p99, in ms | all: PUT | failed | the others: PUT | GET | slowest write | refused | failed |
|---|---|---|---|---|---|---|---|
| `live` 1,900 MB/s, S | 160; 2,703 | 124 | 150; 362 | 55; 188 | 754 | 0 | 0 |
| `live` 2,700, `5e84dde6` | 148; 8,716 | 1,429 | 136; 1,065 | 50; 668 | 8,716 | 4,553 | 5 |
| `live` 2,700, S | 156; 7,307 | 915 | 144; 385 | 50; 206 | 819 | 0 | 0 |
| `mix` through failures, S | 152; 9,372 | 37,274 | 145; 537 | 56; 281 | 4,850 | 0 | 0 |

| a server's mean in ms, at 2,700 MB/s: half; 90%; the last | `5e84dde6` | S |
|---|---|---|
| a PUT, once its headers have come | 165; 265; 794 | 151; 200; 286 |
| of that, its pack's cover | 50; 84; 300 | 46; 51; 70 |
| of that, its record's order | 29; 47; 170 | 35; 45; 61 |
| a GET, until its first byte | 33; 66; 384 | 38; 62; 107 |

- **Steering ends the long tail of gateways.** The worst server sent 9 MB/s in place of 30, and none refused.
- In `mix`, starved servers still got 30 to 70 writes a second, which took 460 to 630 ms there. That is the p99.
- Beside starved holders, a sound gateway's cover took three to five times as long as on calm machines.
- At 1,900 MB/s the leader had lost 27%, and kept the lead. The order took 46 ms and a GET 46, which is longer than at 2,700 under a sound leader.
- Overlapping lookups show no gain here. The hosts' noise is larger than what they can save.

## The questions after that

7. Batches now follow each server's own lateness. Does stolen time alone push half-idle servers to the long batches?
8. A stalled or starved leader is now replaced. Does the lead settle on such machines, or flap?
9. Do early hedges at starved servers end the writes of over 2 s?

These ran `4c302ed4`, on a third cluster of the same size. Its hosts took 14% from the median server, 40% at the 90th percentile and up to 64%. Its servers streamed 23,500 MB/s in all.
That build has the new batches and levels, the takeover and the early hedges. It lacks the new admission, the passing of packs, and the rule that a full link raises no level.
The run of `live` with its defaults measured nothing, since our script started it late. Each row gives the clients that lost under 30%, as above. **No run met the limits.**

| median; p99, in ms | all: PUT | failed | the others: PUT | GET | slowest write | refused | failed |
|---|---|---|---|---|---|---|---|
| `live` 1,900 MB/s, `ef3e5266` by key | 142; 3,539 | 5 | 131; 3,523 | 46; 762 | 10,748 | 2,018 | 4 |
| the same, steered, with `pack_wait_ms=15` and `round_interval_ms=5` | 126; 1,004 | 0 | 116; 397 | 41; 189 | 1,196 | 0 | 0 |
| `mix` through failures, steered, with defaults | one client gave no report | | 200; 7,471 | 67; 557 | 14,090 | 383,967 | 14,440 |

- **Stolen time does push half-idle servers to the longest batches.** The median server's timers were 2.2 ms late in `live` and 3.8 in `mix`, and the longest batches begin at 2.2. So the rule gains nothing on such machines.
- **The lead settled.** There was no election in `live`, and one in `mix`, for the kill. Each leader had lost 5% or less.
- **`mix` was far worse than with build S.** While servers were away, sound gateways sent 229 MB/s of the 240 that they can stream. Their covers took 178 ms, and they refused 336 writes a second. With S they had sent 194, and refused none.
  The hosts took more, but we suspect the levels too: late holders raise them, which fills the link. Hence the rule about full links.

## With the new admission

10. Do the new admission and the rule about full links end those refusals, and how does `ef3e5266` fare on the same machines?

This was a fourth cluster of that size, whose hosts took 8 to 12% from the median server and up to 65%. Build N is `84e34498`, in which a write's turn ended once two thirds of its holders had it. [The rule has changed since.](../decisions/useful-refusals.md#what-still-stands-in-the-way)
**The clients' records were lost,** since they were too large to copy, and we had given the machines back before we noticed. So these are the servers' own figures. They give no p99, and do not say whether requests failed or answers were right.

| a server's mean in ms: half; 90%; the last | PUT | GET | stored a second | refused a second | MB/s that each sent |
|---|---|---|---|---|---|
| `live` 1,900, `ef3e5266` by key | 111; 188; 512 | 31; 54; 252 | 7,103 | 41 | 102 |
| N, steered | 122; 162; 210 | 38; 58; 129 | 7,095 | 0 | 112 |
| `mix` before the kill, `ef3e5266` | 166; 368; 1,031 | 49; 124; 515 | 29,811 | 1,047 | 151 |
| N | 181; 239; 1,548 | 44; 66; 93 | 29,891 | 0 | 136 |
| `mix` while they were away, `ef3e5266` | 466; 679; 1,095 | 120; 269; 603 | **17,575** | 27,345 | 164 |
| N | 226; 333; 1,121 | 63; 110; 186 | **30,500** | 7 | 195 |

N carried the whole load through the outage, where `ef3e5266` stored 59% of it. A hedged write may count at two servers.

## The release's build, through fronts

11. Do four sets carry the load through failures in three runs of three?

This was `dfce10af` on a fifth cluster, with 100 clients, each behind a front of its own. `ef3e5266` ran on the same machines, routed by key. The hosts took 9 to 17% from the median server, and up to 65%.
The servers streamed 232 MB/s in the median, and 33 at worst. No answer was wrong. **No run met the limits.**

| `mix`, the leader and four of each set away for 20 s | stored a second: in all; while away | failed | PUT: median; p99, ms | clients that reported |
|---|---|---|---|---|
| `dfce10af` | 29,861; 28,800 | 10,751, all at one client | 268; 1,851 | 100 |
| `ef3e5266` | 20,437; 11,500 | 775,219 | 3,359; 11,403 | 100 |
| `dfce10af` | 26,692; 19,300 | 169,998 | 436; 10,027 at the median client | 97 |
| `dfce10af` | 25,664; 17,600 | 219,100 | 467; 10,289 at the median client | 96 |

The clients that did not report were still behind when the script ended them, so the failures of those two runs are undercounted.

| `live`, MB/s | PUT: median; p99, ms | GET | refused | failed |
|---|---|---|---|---|
| 1,900, `dfce10af` | 133; 508 | 51; 352 | 0 | 0 |
| 1,900, `ef3e5266` | 197; 4,194 | 74; 1,106 | 6,436 | 30 |
| 2,700, `dfce10af`, the median of 97 clients | 218; 594 | | | 137 |
| 2,700, `ef3e5266` | 408; 8,520 | 126; 1,581 | 51,590 | 618 |

| the median server | before the kill | while away: the first run | the second and third |
|---|---|---|---|
| MB/s sent | 152 to 164 | 192 to 195 | 132 to 152 |
| the mean depth of a cover | 3.6 to 4.2 | 6.0 | 5.9 |
| ms for a cover | 106 to 123 | 260 to 308 | 342 to 369 |
| % idle | 35 | 22 | 21 |

- **The outage needs nearly all that these machines can send.** A tenth of the servers had stepped aside as slow before any was killed. With four more away in each set, a byte takes three bytes of shares, and the median server must send 195 of its 232 MB/s.
- **Past that, the servers send less and not more,** though they are no less busy. They refused 43,000 to 55,000 attempts a second, and stored two thirds of the load. We did not find where their time went.
- **Build N did better, on other machines:** its covers took 64 ms before the kill, at a depth of 3.1. It had 56 steering clients and no fronts. We cannot say whether the machines, the fronts or the build made the difference.
- **A client's machine can run out too.** Failures began before the kill, at a few clients whose machines had under 15% of their time left.

We would next run five sets, and N's way in beside fronts on the same machines.

## What stands in the way

- **The typical request is no quicker on starved machines,** which were still half idle. A PUT of `live` took 122 ms there, eight times its limit, and 53 of those were its body and the wait for a pack. Stolen time makes timers late, and late timers choose the longest batches. [Theft has since been taken off that signal.](../decisions/batching.md#stolen-time-does-not-count)
- **Covers take three times as long as on calm machines,** and the higher levels that would shorten them cost link.
- **Clients that lose half of their time fall behind by themselves.** A run that is to meet the limits needs more of them.
