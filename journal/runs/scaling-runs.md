# Many sets, and a year of data

**What holds now.** These are the runs behind [Scaling](../../docs/scaling.md), all of builds before `16c6663`. Every answer was verified, and none was wrong.

Most figures are for [`live`](../../docs/benchmarks.md#workloads), which writes video segments and reads each back three times. A run is *within the limits* if every
class of request has a p99 under 250 ms. Figures that are separated by slashes are from separate runs. Each section names the commit that it measured.

| on separate machines | aim | measured | |
|---|---|---|---|
| growth to 4 sets | 80% of linear | 89%, from one run and coarse steps; 79% at worst | met |
| growth to 10 sets | 80% of linear | 100%, but with three servers to a machine; we could not get 250 machines | met in that form |
| 30,000 writes and 100,000 reads a second on 4 sets, leader killed | p99 250 ms, no write over 2 s | p99 178 to 229 ms and slowest write 1.5 s in two runs; up to 11 and 12 s in three | met in 2 runs of 5; in 3, a client fell behind |
| `live` on 4 sets | 1,900 MB/s | 1,700 within the limits; 1,900 delivered, but within them in 1 run of 9 | **missed** |
| tiny writes, through one set | 100,000 a second | 109,795 | met |
| tiny writes, through ten sets on 25 machines | 150,000 a second | 93,000 at most; 80,000 with a p99 under 250 ms in 2 runs of 3 | [**missed**](../decisions/order-rate.md#on-25-machines) |

## 1,000 servers on one machine

    benchmarks/many-sets --dir /dev/shm --writes 500 1 4 10 40

One run each, on a quiet 32-core machine, with the data in memory. The last column is from `86df860`, in which the servers
pinged once a second, as every server outside the first set now does. The others are from `142d4aa`, with the usual four pings a second, and their
small writes include the opening of connections. Figures are medians over the servers.

| sets | 1 | 4 | 10 | 40 | 40, fewer pings |
|---|---|---|---|---|---|
| start, s | 1.0 | 1.3 | 1.7 | 6.6 | 9.2 |
| **idle:** cores in all | 0.4 | 1.2 | 3.1 | 13.6 | 6.4 |
| the leader, % of a core | 2.7 | 2.8 | 2.9 | 3.2 | 2.7 |
| a subscriber, % of a core | | 1.0 | 1.1 | 1.3 | 0.6 |
| a voter, MiB | 32 | 40 | 43 | 63 | 69 |
| a subscriber, MiB (the most; the aim is 64) | | 30 | 32 | 38 | 38 |
| connections of a voter, and of a subscriber | 24 | 79, 42 | 104, 31 | 100, 25 | 81, 25 |
| **500 small writes a second:** p99, ms | 63 | 43 | 123 | collapsed | 27 |
| the leader's CPU for each, ms | 1.7 | 1.7 | 1.3 | | 2.8 |
| bytes that it sends for each, and receives | 3,943, 1,714 | 4,002, 1,695 | 3,796, 1,261 | | 3,562, 3,136 |
| **`live` at 50 MB/s, 3 of each set killed and restarted:** put p99, ms | 65 | 180 | 659 | 9,044 | 3,064 |
| the slowest write, s | 0.1 | 0.6 | 1.6 | 11.0 | 5.4 |
| failed requests | 0 | 0 | 0 | 0 | 0 |
| a subscriber, MiB | | 131 | 94 | 91 | 78 |
| connections of a voter, and of a subscriber | 104 | 145, 138 | 162, 135 | 208, 106 | 202, 107 |

What the leader sends for a write does not grow with the cluster. At so low a rate nearly every write has a round of
Raft to itself. So the CPU figure is the cost of a whole round, and says nothing about the highest rate.

**A thousand servers overload this machine,** above all while 120 of them restart. With four pings a second, three more
runs gave no wrong answer either: 12 of every set killed at 10 MB/s (none failed, slowest write 5.0 s); on disk at 20 MB/s
(8 failed); and at 100 MB/s (1,134 failed). These runs show what a server costs and that answers stay right, not speed.

## On separate machines

These were virtual machines of 4 cores, as in [the earlier runs](earlier-figures.md#separate-machines). They shared their hosts with other work, which took 0.3 to 2.3 cores
from the worst of them, and over 1 whenever several sets ran. Each run measured for 8 to 14 s. These are all the rates tried, in order within each row; no finer search was made.

### One set and four

100 servers and 26 to 35 clients, at `1a24d6c`. The voters were no larger than the others, and took their share of clients.
The single set was those same voters, with 12 clients.

| sets | `live`, MB/s | put p99, ms | get p99, ms | within the limits |
|---|---|---|---|---|
| 1 | 400 | 130 | 109 | yes |
| 1 | **475** | 164 / 153 | 144 / 134 | 2 of 2 |
| 1 | 540; 600 | 279; 243 | 322; 291 | no |
| 4 | 1,200; 1,550 | 128; 143 | 134; 160 | yes |
| 4 | **1,700** | 194 | 214 | 1 of 1 |
| 4 | 1,900 | 193 / 274 / 243 / 309 | 213 / 266 / 291 / 317 | 1 of 4 |
| 4 | 1,900, with one client short of CPU | 1,098 / 498 | 1,008 / 541 | 0 of 2 |
| 4 | 1,900, on other machines, 22 clients, at `6be3f0a` | 375 / 375 / 465 | 406 / 399 / 477 | 0 of 3 |
| 4 | 2,200 | 315 | 315 | no |
| 4 | 2,600, with that same client | 1,204 | 1,081 | no |

1,700 is 89% of four times 475. One set's true limit lies below 540, and against that it would be 79%. No request failed.

**Why 1,900 is missed.** It needs 475 MB/s from each set, which is the most that one set of these machines could sustain alone. Our process then takes 0.7
of a machine's cores, and its network tunnel and disk 1.3. More sets add latency to ordering. In the three runs on other machines, a pack's shares were durable after 22 to
26 ms on average, and its record then took 40 to 64 ms to commit. We infer that a voter's small messages queue behind its own clients' bytes, and a
subscriber's record passes through six such queues. Where the voters carried a third as much, below, a record took 16 to 21 ms. So
**give the voters fewer clients than the rest,** or larger machines. [The journal](../decisions/sets.md#four-sets-on-separate-machines) has what else was tried.

**Writes and reads together:** 30,000 fresh values of 64 KiB a second, without deletes, and 100,000 Zipf reads of 16,384
others. The leader was killed in the middle of each run.

| clients | put p99, ms | get p99, ms | slowest write, s | failed | the median client's p99: put, get |
|---|---|---|---|---|---|
| 28 | 10,289 | 11,010 | 12.2 | 24,981 | 225, 206 |
| 26 | 852 | 2,785 | 6.3 | 0 | 176, 146 |
| 35 | 1,720 | 6,193 | 10.8 | 330 | 178, 171 |
| 35 | **178** | **211** | **0.75** | 0 | 173, 209 |
| 35 | **229** | **209** | **1.54** | 0 | 193, 184 |

Each client moves 240 to 330 MB/s, near all that such a machine can. In the first three runs one or two fell behind, from the
first seconds of the warm-up in those that we looked at. They then gave up on every answer that took a second, asked again, and
never caught up. The machine that did so in the first run, and one other, were left out of the later ones.

### One set, four and ten

At `6be3f0a`. With only 122 machines, every set but the voters ran **three servers to a machine,** so a set here is a third
as strong. In the larger clusters each voter had a machine to itself. The single sets were four at once, on nine machines each.

| `live` for each set, MB/s | 1 set: put p99, ms | 4 sets | 10 sets |
|---|---|---|---|
| 80 | | | 155 |
| 90, or 96 on ten | 171 / 354 / 175 / 182 | 160 | 121 / 119 |
| **120** | 171 / 279 / 189 / 195 | 165 | 158 |
| 150 | 195 / 389 / 254 / 371 | 279 | not tried |
| 180 | 356 / 709 / 354 / 659 | 606 | not tried |

The same runs met and missed the limit on reads. So the median set held 120 MB/s, four held 480, and ten 1,200: linear,
to within the 25% between the rates that we tried. The ten started in 1.7 s, and their leader's process took 1.0 core.

### The order alone

Tiny writes load only Raft and the index. These are single runs of 6 to 8 s, at `521d1ca`.
25 voters took 109,795 writes a second of 16 bytes at a p99 of 124 ms, and 148,577 at 514 ms with
more clients. The aim was 100,000. Each server was gateway and holder too, and the busiest, the leader, had 3.0 of its 4
cores in use, 1.2 of them for its network tunnel and disk. Records then held many writes each.

## The model against the runs

[The model](../../docs/scaling.md#a-model) says that a server that can send C carries C / 14.4 of `live`.

| | the model, for C = 390 MB/s | measured within the limits |
|---|---|---|
| 1 set of 25 | 680 MB/s | 475 to 800, depending on the load on the hosts |
| 4 sets of 25 | 2,700 MB/s | 1,700, on machines of which one set held 475 |
| 10 sets, three servers to a machine | 2,260 MB/s | 1,200, the most tried |
| 1 set of 5 (7.3 bytes, not 8.2) | 153 MB/s | 160 |
| 4 sets of 5 | 610 MB/s | 520, the most tried |

On four sets, the servers sent 8.9 to 9.0 bytes for each byte, with headers and layers for stragglers. The model is thus right
about bytes and about growth, but **40 to 60% too high on busy hosts,** since the slowest machine sets the tail latency, and not the typical one.

## Stored data

These figures are from one 32-core machine that was also building and testing. The runs with many keys shared its disk. They had 12 of its cores to themselves, except for
the rounds of compaction and draining, and one run that is named below. They are of three voters at `4696872`, on [generated keys](../decisions/index.md#how-generated-keys-differ) that take a sixth of the room of real ones. No answer was wrong.

### A voter with a billion keys

These are ranges over two runs of `benchmarks/index` ([raw](../../benchmarks/results/index-by-keys.jsonl)) and three of `benchmarks/compaction-round`, on disk.

| keys | 10^7 | 10^8 | 10^9 | aim |
|---|---|---|---|---|
| peak memory under `live` at 50 MB/s, MiB | 436 to 443 | 473 to 478 | 489 to 490 | 2,048 |
| restart with a cold page cache, s | 0.2 | 0.2 to 0.5 | 0.1 to 0.2 | 10 |
| cold listing of 1,000 keys: median, ms | 3.7 to 3.9 | 3.5 to 5.7 | 5.2 to 5.4 | |
| the slowest of 100, ms | 5 to 47 | 6 to 29 | 12 to 16 | 50 |
| the voters' CPU for compacting 74 MB, s | 0.43 to 0.67 | 0.45 to 0.56 | 0.48 to 0.68 | no growth |
| and for draining 90 MB, s | 0.49 to 0.68 | 0.52 to 0.57 | 0.52 to 0.91 | no growth |

On tmpfs, `live` held 475, 436 and 455 MB/s within its limits beside 10^9 keys, and 475, 455 and 436 on an empty cluster, in alternating runs
([raw](../../benchmarks/results/index-live.jsonl)). It took 3 to 4% more CPU. The aim was 80% of the empty cluster's rate.

![Memory, files, restarts, listings, lookups and the CPU of live against the number of keys](../plots/index.png)

### A voter that falls behind

The load is puts and deletes of empty objects, at 70% of the peak that three servers had just shown, sent through the two that stay. Each column is one run
of `benchmarks/catch-up` or `benchmarks/snapshot` ([raw](../../benchmarks/results/voters-by-keys.jsonl)). The p99 is the median over the seconds.
The first two runs were on tmpfs, and the others on disk.

| stopped for five minutes | 10^7 keys | 10^8 | 10^9, and the leader is killed halfway |
|---|---|---|---|
| mutations a second | 64,244 | 60,670 | 42,052 |
| snapshots | 0 | 0 | 0 |
| caught up in, s | 135 | 128 | 54 |
| put p99 while it is stopped, and while it catches up, ms | 36, 76 | 20, 52 | 14, 24 |
| failed requests | **1,316,271** | 0 | 0 |
| the largest voter's peak memory, MiB | 843 | 1,237 | 1,700 |

| wiped | 10^7 keys | 10^8 | 10^9 | 10^9 |
|---|---|---|---|---|
| killed halfway, for 3 s | nobody | the source | the leader | the source |
| mutations a second | 70,444 | 54,944 | 55,116 | 66,240 |
| votes again after, s | 2.5 | 19 | 103 | 167 |
| bytes copied, over the index's size | 1.00 | 1.01 | 1.00 | 1.01 |
| put p99 meanwhile, ms | 17 | 606 | 32 | **10,388** |
| failed requests | 0 | 0 | 0 | **969,472** |
| the largest voter's peak memory, MiB | 726 | 1,278 | 1,886 | 1,635 |

Every voter caught up without a snapshot, or after a single one. At `bfe8514` the wipe with the leader killed was run again, on tmpfs: 100 s and 1.00 copies, at 62,307 a second.
A source that is lost for good [costs what had been copied from it](../decisions/snapshots.md).

**In two runs, the cluster was overloaded.** The load generator counts a request as failed once it is 10 s overdue, and goes on offering the same rate. The million failures in each
are such requests, and not a fault of the servers. With only three voters, killing the source stops all writes for 3 s. After that the pair committed 57,000 a second of the 66,000 offered until the copy
was over, so the backlog only grew. In the run with 10^7 keys the failures came while the voter was stopped, and tests were running on the same cores.

These runs predate [the fixed pool of threads](../decisions/lookahead.md#a-fixed-pool) for lookups ahead, which are made once the index has 1 GiB. The figures for memory with 10^8 keys and more include what the growing pool cost.

![Catching up, copying the index, and a round of compaction against the number of keys](../plots/keys.png)

### A server with a year of volumes

| packs | 2 × 10^5 | 10^6 | 2 × 10^6 | 2 × 10^7 | aim |
|---|---|---|---|---|---|
| peak memory, MiB | 194 | 390 | 566 | 3,267; 3,420 | 4,096 |
| restart until it is `up`, s | 1.6 | 3.2 | 5.0 | 39; 53 | 60 |
| repair of a wiped server, packs a second | 27,338 | 25,092 | 33,698 | 21,863; 11,944 | half of that at 10^6 |
| its CPU for each pack, µs | 20 | 21 | 22 | 20; 19 | |

All but the last of these runs are from a build shortly before `4696872`. The first run at the largest size was cut short after 240 s of repair. The second ran to its end, on 20 cores of a machine whose load average was between 60 and 190, and **is just under half** the rate at 10^6.
The CPU for each pack does not grow, and no server was ever taken for down. The shares are of 16 bytes, so this measures the bookkeeping and not the bytes.
[The journal](../decisions/pack-ledger.md) has the conditions. [A share store of 1.5 million files](../decisions/many-segments.md) was measured by itself, and takes 33 s to start. So a restart with full volumes would take over a minute.

![Memory, restart and repair against the number of packs](../plots/packs.png)

### Thirty minutes of kept writes

`benchmarks/kept-writes` put 9 GB of 0.5 MB segments, at 5 MB/s, on 25 servers that merged after 10 s. It killed 124 servers meanwhile, and then verified every value
([raw](../../benchmarks/results/kept-writes.jsonl)). The data was on tmpfs, and the machine was short of CPU, so we give no latencies.

| | measured | aim |
|---|---|---|
| the median server's memory | 116 MiB after a minute, and 108 at the end; no server passed 370 | flat |
| packs for each 64 MiB | 1.13 | about 1 |
| disk, once settled | 1.94x | 2.1x |
| servers asked by each of 300 cold reads | one by 265, and two by 35 | two at most |
| bytes written to shares, for each byte put | at least 4.3, and probably 5.5 | |

The script missed some servers' counters in that run, since it counted only 0.78 merged bytes for each byte put. The second figure for the writes corrects for that.

![Memory and the number of packs over thirty minutes](../plots/kept.png)

### What this costs the main job

These are alternating runs of 25 servers on 12 cores and tmpfs, at `bfe8514`.

**Merging.** `live` ran at 100 MB/s beside 50 MB/s of segments that were kept, for 30 s ([raw](../../benchmarks/results/merging-cost.jsonl)). A fifth of all bytes was merged within a run.

| | merging off | after 10 s |
|---|---|---|
| CPU-seconds for each GB | 46.7 / 46.5 / 44.4 | 46.6 / 44.4 / 47.5 |
| put p99, ms | 69 / 66 / 60 | 54 / 62 / 61 |

That is within the aim of 15%. But merging by itself [takes 11 to 12 CPU-seconds for each GB](../decisions/merging.md#figures), and **if every segment is kept, it [added 7% at 200 MB/s, 15% at 350 and 24% at 500](../decisions/drives.md#figures)**, where it fell behind.

**All of these changes together.** Against `67f1b9e`, `live` at 150 MB/s took 34.9 / 35.8 / 38.8 CPU-seconds for each GB instead of 31.9 / 34.7 / 33.7, with a third more context switches
and the same latency ([raw](../../benchmarks/results/live-before-and-after-volumes.txt)). We suspect [Raft's own thread](../decisions/lookahead.md).

## These runs against their aims

Sets had 25 servers, and the separate machines were virtual ones of 4 cores. A rate is *held* if every class of request has a p99 under 250 ms.

| | aim | measured | |
|---|---|---|---|
| [growth to 4 sets](#one-set-and-four) | 80% of linear | 89%, from one run and coarse steps; 79% at worst | met |
| [growth to 10 sets](#one-set-four-and-ten) | 80% of linear | 100%, with three servers to a machine | met in that form |
| [`live` on 4 sets](#one-set-and-four) | 1,900 MB/s | 1,700 held; 1,900 in 1 run of 9 | **missed** |
| [30,000 writes and 100,000 reads a second](#one-set-and-four) on 4 sets, leader killed | held, and no write over 2 s | p99 178 to 229 ms in two runs; in three a client fell seconds behind | met in 2 runs of 5 |
| [tiny writes through one set](#the-order-alone) | 100,000 a second | 109,795 | met |
| [tiny writes through ten sets](../decisions/order-rate.md#on-25-machines), on 25 machines | 150,000 a second | 93,000 at most; 80,000 held in 2 runs of 3 | **missed** |
| [an idle subscriber among 1,000 servers](#1000-servers-on-one-machine), on one machine | 64 MiB | 38 MiB, 25 connections and 0.6% of a core | met |
