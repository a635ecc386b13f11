# The figures of earlier versions

**What holds now.** This was the page on performance up to `80c4248`, and none of it describes the current version.
[Performance](../../docs/performance.md) does. Disk use, repair and the comparison with MinIO and etcd have not been measured again,
so this is the only place that has them.

Everything here is through S3, with default settings, fsync on, fresh incompressible data and every
answer verified. [Benchmarks](../../docs/benchmarks.md) describes the workloads. Runs before `11c41fb` were verified by a
[laxer rule](../bugs/earlier.md) for overlapping writes, and counted failed requests only after their warm-up.

## One machine, second round

This section compares `cc99681` ("old") with `54b97a4` ("new"). **The older sections, from
[Separate machines](#separate-machines) on, describe `cc99681` or earlier.**

The servers and the load generator shared a 32-core AMD EPYC virtual machine that ran nothing else, with the data on tmpfs unless
a row says otherwise. Every figure is given for three runs, in order. No answer was wrong and no server died.

| target | old | new | |
|---|---|---|---|
| `live` at 400 MB/s takes half the CPU-seconds for each GB | 49.9 / 48.8 / 49.2 | 34.2 / 33.5 / 32.9, which is 68% | **missed** |
| `live` keeps its limits at 1.5 times the rate | 400 MB/s in three runs, 500 in one, 650 in none | 550 MB/s in three runs, 650 in none | **missed** at the rates tried |
| `live` on disk is no worse, at 300 MB/s: put p99, ms | 94 / 97 / 107 | 97 / 105 / 97 | met |
| the same: get p99, ms | 20 / 20 / 16 | 55 / 54 / 61 | **worse**, but within the limit |
| One set holds 9,000 writes a second of `mix-64k` | 6,000 in one run of three | 7,500 in three runs, 9,000 in none | **missed** |
| Ten sets hold 80% of what one set holds | 3,000 in no run | 3,000 in three runs and 4,800 in none, so 40 to 64% of 7,500 | **missed** |
| With `--delay 2`, the write p50 is under 15 ms | 9.7 / 9.3 / 9.6 | 9.1 / 9.7 / 9.1 | met |
| With `--delay 2`, the read p50 is under 8 ms | 7.3 / 7.0 / 7.3 | 5.8 / 6.2 / 5.7 | met |
| Beside an import, `live` keeps its limits at 70% of its best rate | not run | 400 MB/s in three runs, with no `SlowDown` | met |
| At twice the peak, goodput is over 80% of it: clients give up | not run | 98 / 105 / 103% | met |
| the same: clients send again | not run | 76 / 91 / 86% | **missed** in one run |
| No server passes 1 GiB in that overload | not run | 395 MiB at most | met |

A segment of `live` now takes about 40% of the messages and a third of the syncs, and the largest server needs about half the memory.
**The price is latency under a moderate load.** At 400 MB/s the median read rose from 7 ms to 38, and the median write from 17 ms to 38.

Wherever the new code missed its limits, the servers alone kept 23 to 29 of the 32 cores busy. The journal has profiles, from earlier commits, and
the designs tried for [the cost of a byte](cost-of-a-byte.md), [packers](../decisions/packers.md) and [ten sets](../decisions/ten-sets.md).

### Conditions of the second round

Each run had a fresh cluster and the new load generator, and the two versions took turns. We used two like machines, one after the
other, and began on each with one run of `live` that was discarded, because a fresh machine is slow at first.
**Machine B was the calmer one:** its processors waited for their host for 1 to 15 s in a turn of all the workloads, against 20 to 160 s on
machine A. So rows from different machines do not compare exactly, and the new code's 550 MB/s and 7,500 writes a second have no old run beside them.

    export BENCH_DIR=/dev/shm BENCH_BINARY=OLD_OR_NEW BENCH_GENERATOR=NEW
    benchmarks/bench live --rate 400 --warmup 12 --duration 6 --patience 3
    benchmarks/bench live --rate 550 --duration 6 --patience 3        # and the other rates, and live-import
    benchmarks/bench mix-64k --rate 7500 --duration 5 --patience 3
    BENCH_UP_ARGS="--sets 10" benchmarks/bench mix-64k --rate 3000 --warmup 6 --duration 4 --patience 3
    BENCH_UP_ARGS="--delay 2" benchmarks/bench mix-64k --rate 100 --warmup 2 --duration 3 --patience 3
    benchmarks/bench live --rate 1600 --duration 4 --patience 3       # clients send again
    benchmarks/bench live --rate 1600 --duration 4 --patience 3 --no-retry-slowdown --max-in-flight 30000

The windows are 3 to 6 s, so these figures say nothing of long runs. Only the runs at 400 MB/s waited the 12 s in which the caches
fill, so the other rows may overstate the cost of a GB. We did not search for the best rate on disk, and did not overload the servers with small writes.

### Every run of the second round

Latencies are in ms. A request failed only where it says so.

| `live`, MB/s | | machine | limits met | put p99 | get p99 | 4 MiB put p99 | 4 MiB get p99 | CPU-seconds a GB | largest server, MiB |
|---|---|---|---|---|---|---|---|---|---|
| 400 | old | A | yes / yes / yes | 80 / 65 / 77 | 48 / 47 / 47 | 165 / 96 / 131 | 94 / 73 / 63 | 49.9 / 48.8 / 49.2 | 426 / 430 / 440 |
| 400 | new | A | yes / yes / yes | 79 / 71 / 73 | 56 / 52 / 52 | 87 / 87 / 87 | 73 / 59 / 57 | 34.2 / 33.5 / 32.9 | 232 / 232 / 225 |
| 500 | old | A | no / yes / no | 179 / 125 / 184 | 111 / 79 / 140 | 220 / 169 / 266 | 279 / 126 / 233 | 45.4 / 45.3 / 48.2 | 439 / 455 / 459 |
| 550 | new | B | yes / yes / yes | 119 / 96 / 131 | 72 / 70 / 80 | 133 / 131 / 186 | 91 / 81 / 100 | 31.9 / 30.8 / 32.3 | 239 / 249 / 245 |
| 650 | old | A | no / no / no | 334 / 307 / 250 | 217 / 204 / 172 | 545 / 518 / 393 | 281 / 328 / 237 | 41.8 / 42.6 / 37.5 | 486 / 490 / 505 |
| 650 | new | A | no / no / no | 410 / 224 / 338 | 239 / 154 / 216 | 721 / 340 / 492 | 313 / 228 / 303 | 39.9 / 35.2 / 38.5 | 306 / 278 / 300 |
| 800 | new | A | no / no / no | 987 / 557 / 477 | 406 / 375 / 385 | 1,507 / 852 / 623 | 537 / 541 / 569 | 36.2 / 34.0 / 32.5 | 350 / 363 / 344 |
| 300, on disk | old | B | yes / yes / yes | 94 / 97 / 107 | 20 / 20 / 16 | 106 / 116 / 125 | 27 / 25 / 20 | 56.4 / 54.9 / 54.5 | 400 / 397 / 394 |
| 300, on disk | new | B | yes / yes / yes | 97 / 105 / 97 | 55 / 54 / 61 | 117 / 107 / 118 | 58 / 65 / 68 | 37.1 / 37.3 / 38.0 | 191 / 199 / 204 |
| 400, beside an import | new | B | yes / yes / yes | 109 / 130 / 135 | 62 / 80 / 88 | 122 / 159 / 158 | 71 / 88 / 100 | 25.9 / 19.4 / 19.5 | 218 / 245 / 227 |

At 650 MB/s, where both versions ran on one machine, their tails do not differ beyond the noise, and the new code saves only about a tenth of the CPU.

The import had 64 writers of 32 MiB, and its bytes count in the cost of a GB. It ran at 313 / 654 / 632 MB/s and was never refused, but one writer
went as long as 14.9 / 13.7 / 11.7 s without a success. The 400 MB/s beside it are 73% of the best rate at which we saw `live` keep its limits.

| `mix-64k`, writes a second | | machine | limits met | delivered | put p99 | get p99 | CPU-seconds a GB | largest server, MiB |
|---|---|---|---|---|---|---|---|---|
| 6,000 | old | A | no / yes / no | 5,802 / 5,990 / 5,962 | 360 / 175 / 283 | 285 / 158 / 217 | 58.7 / 66.9 / 62.1 | 510 / 481 / 501 |
| 6,000 | new | A | yes / yes / yes | 6,000 / 6,015 / 6,008 | 94 / 94 / 96 | 63 / 63 / 62 | 55.1 / 54.0 / 53.2 | 219 / 214 / 221 |
| 7,500 | new | B | yes / yes / yes | 7,510 / 7,551 / 7,508 | 181 / 154 / 141 | 139 / 99 / 105 | 48.5 / 53.6 / 48.2 | 246 / 262 / 258 |
| 9,000 | old | A | no / no / no | 7,145 / 7,302 / 7,038 | 1,876 / 1,434 / 2,130 | 1,835 / 1,368 / 2,056 | 54.4 / 56.4 / 54.9 | 524 / 636 / 560 |
| 9,000 | new | A | no / no / no | 8,277 / 7,453 / 8,425 | 717 / 1,294 / 553 | 676 / 1,253 / 520 | 49.6 / 50.8 / 47.1 | 292 / 276 / 277 |
| 3,000, ten sets | old | B | no / no / no | 1,919 / 2,226 / 2,390 | 4,014 / 3,654 / 3,621 | 4,162 / 3,719 / 3,670 | 243 / 213 / 198 | 204 / 193 / 187 |
| 3,000, ten sets | new | B | yes / yes / yes | 2,994 / 3,011 / 3,039 | 64 / 118 / 72 | 92 / 118 / 93 | 115 / 119 / 116 | 156 / 169 / 158 |
| 4,800, ten sets | new | B | no / no / no | 4,594 / 4,535 / 4,416 | 967 / 590 / 1,245 | 975 / 590 / 1,253 | 92 / 96 / 100 | 163 / 167 / 164 |
| 100, `--delay 2` | old | A | yes / yes / yes | 101 / 100 / 99 | 14 / 17 / 15 | 12 / 14 / 13 | 791 / 758 / 799 | 66 / 62 / 62 |
| 100, `--delay 2` | new | A | yes / yes / yes | 100 / 100 / 100 | 14 / 15 / 13 | 11 / 12 / 10 | 645 / 729 / 636 | 64 / 67 / 69 |

With ten sets of the old code, 7,741 / 2,161 / 2,449 requests failed. Ten sets were not run at 6,000, which is 80% of 7,500, since they had missed at less.

| for each write | | messages | syncs | context switches |
|---|---|---|---|---|
| `live` at 400 MB/s | old | 148 / 155 / 153 | 32 / 35 / 35 | 152 / 178 / 169 |
| | new | 63 / 62 / 63 | 11 / 11 / 11 | 84 / 85 / 86 |
| `live` at 300 MB/s, on disk | old | 170 / 171 / 173 | 17 / 18 / 18 | 239 / 248 / 249 |
| | new | 67 / 69 / 69 | 10 / 10 / 10 | 150 / 152 / 153 |
| `mix-64k` at 6,000 | old | 24 / 34 / 29 | 2.5 / 5.0 / 2.6 | 9 / 16 / 9 |
| | new | 19 / 19 / 19 | 2.2 / 2.1 / 2.2 | 13 / 13 / 13 |
| `mix-64k` at 3,000, ten sets | old | 141 / 150 / 132 | 26 / 24 / 22 | 60 / 58 / 53 |
| | new | 37 / 40 / 38 | 7.7 / 7.6 / 7.6 | 59 / 58 / 58 |

For overload we take the peak to be 800 MB/s. Offered that much, the new code delivered 764 / 800 / 799 on machine A, with 2,668 / 73 / 32 `SlowDown` answers.
Twice that is nearly three times the rate at which `live` keeps its limits. These runs were on machine B.

| `live` at 1,600 MB/s, new | goodput, MB/s | put p99 | `SlowDown` answers | requests that failed after 3 s | largest server, MiB |
|---|---|---|---|---|---|
| clients give up at `SlowDown` | 780 / 839 / 824 | 1,294 / 1,434 / 1,196 | 9,034 / 8,330 / 8,324 | 0 / 0 / 0 | 366 / 366 / 373 |
| clients send again | 608 / 725 / 691 | 3,867 / 3,785 / 3,883 | 14,854 / 13,484 / 9,313 | 7,651 / 7,798 / 8,469 | 395 / 366 / 381 |

Against the most that any run delivered, 839 MB/s, clients that send again got 72 / 86 / 82%.

## Separate machines, second round

25 servers on 25 virtual machines of 4 cores, and 8 more as clients, at `1e7defa` against `cc99681`. Their traffic goes through tunnels that use the
machines' own cores, and the worst machine lost 0.5 to 1.9 cores to its host in every run. Each run had a fresh cluster and 8 s measured; old and new took
turns. Eight clients are few: at 500 MB/s their links are nearly full in a burst. No answer was wrong. The cells are p99 in ms, run by run.

| | `cc99681` | now | servers' cores, before and now |
|---|---|---|---|
| `live` at 380 MB/s: all PUTs | 178 / 143 / 208 | 181 / 165 / 201 | 17.7 and 13.7 |
| its worst class, of 4 MB segments | 537 / 251 / 610 | 467 / 283 / 457 | |
| `live` at 500 MB/s: all PUTs | 239 / 241 / 188 | 268 / 206 / 186 | 19.8 and 16.4 |
| its worst class | 852 / 672 / 385 | 332 / 352 / 401 | |
| 8,000 writes/s of 64 KiB with their reads: writes | 174 / 129 / 170 | 393 / 165 / 231 | 26.0 and 24.9 |
| 24,000 writes/s of 64 KiB alone | 1,343 | 401 | 29.8 and 28.7 |

| target | measured | |
|---|---|---|
| 30,000 writes/s of 64 KB, p99 under 250 ms | 20,000 held with a p99 of 117 and 157 ms, on a build of a few commits earlier; `cc99681` had 172. At 30,000 the load generator fell too far behind to report. | **missed** |
| `live` at 1.3 times the rate | With the 4 MB segments held to the limit, neither version met it at 380 MB/s. | **missed** |
| Ten sets hold 80% of one | At 1,500 writes/s with their reads the p99 was 449 ms (713 before), and at 3,000 it was 696. One set holds about 8,000. | **missed** |
| With 8 down, half the rate | At 200 MB/s all PUTs had 274 / 244 / 208 ms, and the 4 MB ones 436 / 385 / 395. | **missed** |
| Eleven down no slower than twelve | At 60 MB/s all PUTs had 203 / 201 / 199 ms with eleven, and 187 / 182 / 211 with twelve. The 4 MB ones had 215 / 279 / 315 and 244 / 272 / 344. | met, within the noise |
| No write over 2 s when the leader or a packer fails | At 320 MB/s, one run each: leader killed 0.39 s, leader paused 1.21 s, a packer killed 0.21 s, a packer paused 1.11 s. | met |

[A profile of these machines](small-machines.md) names the limits: the links during bursts for `live`, the most starved machine for small writes, and the
processors for ten sets. The beats save CPU and add 15 to 40 ms to the median write, and **the 64 KiB mix is slower than it was**, because packers send its
bytes once more. With `forward_bytes = 0` its p99 was 136 / 158 / 145 ms against 287 / 211 / 173, so set that for one set on slow links. A longer wait for stragglers (60 and 200 ms), a slack of 1 and a lower limit on forwarded
values were each tried at 450 to 700 MB/s or 20,000 writes/s, and none moved the tail beyond the noise.

## Separate machines

25 servers and 12 to 25 clients, each a virtual machine with 4 cores and its own disk. They talk through
tunnels that use those cores, with a round trip of 2 ms when idle. The machines share their hosts: at any moment a few lose
one or two cores, and identical runs differ by a factor of two in p99. We have had several sets of such machines, with
ceilings of 4.6 to 5.3 GB/s of ingest. Runs are 8 to 20 s unless it says otherwise.

The table is from [the last set](#the-main-job-on-the-last-set), at `521d1ca`, unless it says otherwise. [The record of those runs](scaling-runs.md#one-set-and-four)
has later runs, of several sets; one set of those machines held 475 MB/s. The [shorter waits](#overload) under overload have not been timed on separate machines.

| | target | measured | |
|---|---|---|---|
| **`live` within its limits** | 800 MB/s | 800 MB/s delivered, but at a put p99 of 350 to 958 ms in five runs; 162 to 214 ms in four runs on a calmer set | **missed** on one set, met on another |
| 64 KiB writes with deletes | 30,000/s for a minute, p99 100 ms | 20,000/s for 8 s, p99 186 ms. On the first set, 18,000/s for a minute, p99 108 | **missed** |
| Zipf reads of 64 KiB, 22 clients | 100,000/s, p99 50 ms | 100,037/s, none failed: p50 23 ms, p99 116 | rate met, p99 **missed** |
| the same at half the rate | p99 within 8 round trips | p50 12 ms, p99 34: 17 idle round trips, or 7 of the 5 ms that one took under this load on the first set | **missed** by the idle figure |
| no write over 2 s when servers fail | at 70% of the best rate | at 560 MB/s: 1.17 s with the leader paused and 3 killed; 0.50 s with the leader killed | met |
| a paused or slow follower | at most doubles p99 | on the first set, 197 and 143 ms, against 161 | met |

On the first set `live` met its limits at 500 MB/s in every run, at 600 in two of four, at 700 in one of
four, and at 800 in none of four. The plot shows those runs.

The baseline took 2,235 writes a second there, and missed the limits of `live` at 50 MB/s by 2 ms.

![Latency against load](../plots/load-earlier.png)

**Why the misses.** No server is short of processor time or disk. But each takes 4% of the requests, so
the slowest one sets p99, and the slowest is one that its host is starving. At 800 MB/s of `live` every
server must send 265 MB/s, and 1.75 times that in bursts; at 100,000 reads, 330 MB/s. The weakest
machines cannot always. [The journal](../decisions/strain.md) has the profiles, and the designs tried against this.

**Overload.** With clients that retry at once, an open loop beyond the limit does not level off. Refused
bodies still cross the network, and at 24,000 and 32,000 writes a second offered, goodput fell to 16,000
and 13,000. On the last set, 25,000 and 30,000 offered gave 19,411 and 13,830; in the second, 43,146 requests
failed, and in both a server passed 1 GiB (1,084 and 1,273 MiB). [The last changes](../decisions/overload.md) came after these runs.

### The main job on a later set

Like machines, none replaced, with a ceiling of 5.3 GB/s. Every run is 10 or 12 s on a fresh cluster, and the
rows at each rate were interleaved. No answer was wrong and no request failed.

| `live`, MB/s | | data on | put p99, ms | get p99, ms | within the limits |
|---|---|---|---|---|---|
| 600 | `d7b1884` | a loop device | 247 / 171 / 204 | 173 / 127 / 157 | 3 of 3 |
| 600 | `22b6eda` | a loop device | 198 / 217 / 199 | 143 / 158 / 138 | 3 of 3 |
| 800 | `22b6eda` | a loop device | 350 | 272 | 0 of 1 |
| 800 | `22b6eda` | the disk | 279 / 216 / 385 / 274 / 249 / 309 / 211 | 230 / 193 / 272 / 243 / 209 / 258 / 173 | 3 of 7 |
| 800 | the same, tuned | the disk | 187 / 171 / 162 / 214 | 143 / 133 / 134 / 182 | 4 of 4 |

The first two rows find no regression between those commits. The tuning is `straggler_wait_ms = 15`,
`hedge_ms = 20` and a window of 32 MiB of packs (48 in the first run). It was the best of nine tried
([journal](../decisions/stragglers.md)), and its first run is the one that it was picked for. `ec89fd5` made it
the default. The tuned runs had 0 to 218 `SlowDown`
answers, whose retries count in the latency. In the first five untuned runs at 800 MB/s, and the first tuned
one, the servers also logged the time of each stage.

### The main job on the last set

This set had a ceiling of 4.9 GB/s, and in every run some server lost 0.6 to 1.5 cores to its host. One that always did
was replaced after the second pair of runs, which did not help. Clients lost up to 2.1 cores, but in the two runs where we looked
the median client saw the same tail as the whole. No answer was wrong and no request failed.

| `live`, MB/s | | put p99, ms | get p99, ms | `SlowDown` answers |
|---|---|---|---|---|
| 800 | `22b6eda` | 471 / 506 / 395 | 371 / 416 / 313 | 649 / 1,792 / 605 |
| 800 | `521d1ca`, in turn with those | 369 / 393 / 469 | 365 / 332 / 481 | 0 / 0 / 56 |
| 800 | the same for 30 s; and later for 8 s | 350; 958 | 369; 762 | 221; 1,034 |
| 700 | | 259 | 233 | 0 |
| 650 | just after that worst run | 498 | 424 | 68 |
| 560 | with the leader killed | 172 | 127 | 0 |

So the four runs of four above did not repeat. What a set of these machines holds is decided by its most starved server.

### When servers fail

![Throughput and the slowest request of each second, through six faults](../plots/faults.png)

One run of 140 s at 490 MB/s: no wrong answer, no failed request, put p99 332 ms over the whole. A killed
leader was replaced in 56 ms and a paused one in 625. The peaks of a second are clients waiting that long
for a paused server before they try another. The dip when the old leader woke was a bug, since
[mended](../bugs/earlier.md).

| 490 MB/s, 12 s each | put p99, ms | get p99, ms | slowest write, ms |
|---|---|---|---|
| no fault | 161 | 121 | 399 |
| one disk held to 20 operations a second | 143 | 103 | 268 |
| one server losing 1% of its packets | 131 | 111 | 444 |
| one follower paused | 197 | 156 | 1,131 |

| servers down | `live`, MB/s | put p99 in ms, first set | later set, `22b6eda` | |
|---|---|---|---|---|
| 1 | 600 | 219 | 141 | within the limits |
| 6 | 450 | 212 | 213 | within the limits |
| 12 | 30 | | 206 | within the limits |
| 12 | 60 | 283 | just under 250 | on the edge |
| 12 | 91 | about 300 | | kept up, but missed the limits |

These are the rates tried, not the results of a search, and the later set's runs are 4 to 8 s. With 12 down a
4 MiB segment was then 48 MiB out of one gateway. The survivors now [pass it among themselves](../decisions/lending.md). On four
weaker sets, at 60 MB/s, that took put p99 from between 281 and 469 ms to between 215 and 340; at 110 both ways missed the limits.

On the later set those servers then came back, while `live` went on at the same rate. One run each:

| came back | `live`, MB/s | owed, MB | repaired beside the load | put p99 meanwhile, ms | after the load |
|---|---|---|---|---|---|
| 1 | 600 | 449 | 433 MB in 10 s, not finished | 179 | not watched |
| 6 | 450 | 1,531 | 1,258 MB in 14 s, not finished | 161 | whole in 1.9 s, settled in 3.8 |
| 12 | 60 | 397 | all, in 9.6 s | 157 | settled in 2.1 s |

All three met the limits meanwhile. "Owed" is the most that the status showed, for all servers together. It is
small because `live` keeps only about 6 s of video. [Disk and repair](#disk-and-repair) has larger cases.

### To repeat it

    shardwright cluster init --hosts A,B,… --dir conf       # copy conf to every machine
    shardwright format --config conf/node-I.toml            # on server I, once
    shardwright node --config conf/node-I.toml

    # On client I of 12, with the same START a few seconds ahead:
    shardwright bench --cluster conf live --rate 800 --shard I/12 --start-at START --timeline I.csv > I.txt
    shardwright bench merge *.txt

The other workloads are `put --size 64K --rate 18000 --retain 8G --duration 60` and
`get --size 64K --keys 16384 --rate 100000 --warmup 15`. `benchmarks/plot` draws the plots.

## One machine

25 servers and the load generator on a quiet 32-core machine: an AMD EPYC VM with 125 GiB and Linux
6.18, over loopback, with one ext4 virtual disk between them. Default settings, fsync on, every answer
verified; none was wrong and no request failed. Every run is given, in order. "Earlier" is `1b7895c`, which ran
alternately with the baseline `d21590e`. "Now" is the code with [shorter waits](#overload), by itself on a like machine.

**The main job against the baseline,** alternating, with one search each:

| | `live` within its limits, MB/s | put p99 there, ms |
|---|---|---|
| the baseline, `d21590e` | 70 / 70 / 59 | 160 / 240 / 65 |
| `60e3458` | 303 / 467 / 429 | 113 / 191 / 140 |
| the baseline, on an earlier day | 100 / 100 / 60 | 226 / 224 / 73 |
| `8d67729`, in turn with that | 417 / 495 / 382 | 206 / 210 / 195 |

In the run that found 303, the machine's processors waited five times as long for their host as in the other two. At a fixed
400 MB/s, three runs of three [met the limit on p99](../decisions/slow-clients.md#what-we-measured) on a like machine. At `8d67729`, one
run of a whole minute at 350 MB/s had a put p99 of 132 ms, a get p99 of 28, and no write over 218 ms.

**Sets, keys, multipart and metrics cost nothing that we can see.** Alternating, before and after all of them:

| | `f1fe063` | `34b1c60` |
|---|---|---|
| `live` at 400 MB/s, put p99 in ms | 381 / 157 / 189 | 241 / 175 / 198 |
| 1 MiB writes, MB/s | 1,109 / 1,116 / 1,071 | 1,202 / 1,113 / 1,066 |
| 64 KiB writes a second, tmpfs | 14,263 / 15,000 / 13,883 | 15,456 / 14,305 / 14,039 |
| Zipf reads a second, 12 threads in the generator | 71,325 / 74,438 / 84,114 | 82,082 / 76,301 / 78,044 |

The other workloads:

    cargo build --release
    LIVE_FROM=330 scripts/one-machine writes reads live delay overload    # the script is in 80c4248

The baseline ran the first three groups, with `LIVE_FROM=50` and its own `BENCH_BINARY`. Windows are 3
to 8 s, and the search for `live` is to within 13%, so these figures say nothing of long runs.

The **ceiling** is what 25 processes could ingest if they only streamed to each other and synced
([more](baseline.md)). It was measured for 2 or 3 s at the start of each of the earlier runs, and on disk it
varied twofold. It appends to new files, where we [write over old ones](../decisions/spare-segments.md),
which may be why it can be passed.

| | baseline | earlier | now | aim | |
|---|---|---|---|---|---|
| ceiling on disk, MB/s | 1,391 / 827 / 816 | 1,158 / 765 / 672 | | | |
| `live`, MB/s | 108 / 59 / 84 | 393 / 361 / 361 | 429 / 429 | 25% | met |
| 1 MiB writes, MB/s | 265 / 299 / 305 | 1,052 / 967 / 1,030 | 734 / 794 / 953 | 60% | met |
| 64 KiB writes a second | 3,729 / 4,037 / 3,866 | 9,427 / 7,038 / 8,677 | 8,588 / 9,823 / 8,415 | 50% | met |
| ceiling on tmpfs, MB/s | 3,711 / 5,037 / 4,642 | 4,513 / 4,035 / 4,682 | | | |
| 64 KiB writes a second, tmpfs | 4,496 / 4,881 / 4,590 | 16,126 / 13,507 / 16,354 | 12,078 / 13,963 / 14,132 | 30% | **missed** |
| the same with 2,048 clients, not 512 | | 22,305 / 21,079 / 21,113 | | 30% | met in two |
| Zipf reads a second | 20,566 / 22,518 / 19,666 | 82,151 / 86,536 / 87,431 | 70,743 / 76,966 / 73,823 | 100,000 | **missed** |
| uniform reads a second | 17,336 / 19,195 / 17,963 | 46,832 / 57,425 / 56,692 | 52,166 / 51,721 / 49,055 | 40,000 | met |

The verdicts on writes are against the median of the six ceilings, 822 MB/s on disk, since none was measured beside
the newest runs. Against the best, `live` is now 31%, 1 MiB writes 53 to 68%, and 64 KiB writes 40 to 46%. The third search
for `live` was cut short. Writes of 1 MiB, writes on tmpfs and Zipf reads are lower than before; the alternating runs
above put that down to the machine. The first two runs of 1 MiB writes met 62 and 22 `SlowDown` answers.

Each write is matched by a delete once 2 GiB are stored. The uniform reads are over 4 GiB: twenty times a server's
cache, but just within the 25 together. The earlier reads are from `724e95a`, the first with [homes](../decisions/homes.md).
The next table is from `1b7895c`; one run at `8d67729` gave medians of 13.6, 5.4 and 5.8 ms.

| `--delay 2`, 100 requests a second | p50, ms | p99, ms | aim for p50 | |
|---|---|---|---|---|
| write | 13.4 / 13.4 / 12.8 | 20.5 / 21.9 / 22.4 | 15 | met |
| read | 5.3 / 5.4 / 5.3 | 8.1 / 8.5 / 8.2 | 8 | met |
| read with 12 down | 5.5 / 5.6 / 5.6 | 8.3 / 10.6 / 8.8 | 12 | met |

### Overload

The aim is 80% of the peak goodput at twice the load. **On this disk it is met in one case of four.** The peaks are
13,304 writes a second and 486 MB/s, each from one earlier run. The runs are those of `scripts/overload` (in `80c4248`), at fixed
rates, alternating `911fb5b` with [shorter waits](../decisions/overload.md#the-cliff).

| offered | clients | goodput before | now | of the peak | |
|---|---|---|---|---|---|
| 26,000 writes a second of 64 KiB | give up | 11,786 / 9,395 / 8,948 | 16,038 / 13,170 / 11,019 | 121 / 99 / 83% | met |
| | send again | 7,478 / 7,790 / 8,561 | 10,213 / 8,902 / 8,564 | 77 / 67 / 64% | **missed** |
| `live`, 1,000 MB/s | give up | 146 / 279 / 282 | 307 / 314 / 454 | 63 / 65 / 93% | **missed** |
| | send again | 215 / 276 / 347 | 356 / 448 / 474 | 73 / 92 / 98% | **missed** in one |
| `live`, 650 MB/s | send again | 319 / 655 / 331 | 445 / 337 / 510 | 92 / 69 / 105% | |

In the first row, the p99 of `SlowDown` fell from 749 to 1,105 ms to between 44 and 64, and that of the writes admitted from
2 or 3 s to between 329 and 405 ms. In the others `SlowDown` is held back to 700 ms, and requests that are sent again fail after the
3 s that they are given. No answer was wrong, and no server now passed 547 MiB.

In every run that missed, the disk fell from about 2,000 MB/s to 500 during the five seconds measured. It does
the same to a plain writer after 13 GB of new blocks, and 500 MB/s of shares is 220 MB/s of values. So longer runs would
give less. Where the disk held, `live` delivered 670 MB/s of 1,100 offered for nine seconds, with a put p99 of 448 ms
(one run, with a limit of 200 ms).

### The two misses

Both are limited by CPU: about 27 cores for the servers in the writes, and 18 in the reads, with the
generator taking up to 3 and 7 more. The profiles are from another 32-core machine, which was busy.

**Small writes on tmpfs** cost 1.7 to 2.1 ms of CPU for a write and its delete, over all 25 servers, and
1.3 ms with 2,048 clients, whose packs are larger. Applying the records 25 times takes 20%, connections
between servers 19%, HTTP 13% (of which MD5 is 6), and storing shares 8%.

**Zipf reads** cost 0.21 ms each, and uniform ones 0.39 to 0.44 ms. Each server caches under a fifth of the
keys, and a miss takes one message, to the value's home. Connections between servers take 32%, and writing
to clients 14%. The generator's eight threads are nearly always busy, so it may be part of the limit.

The journal has [the designs tried](cpu-per-request.md).

## Disk and repair

`benchmarks/disk all` shows every figure here. Each is from one run on a quiet 32-core machine, with 25
servers on one ext4 disk unless it says otherwise, and 10 GB live. Disk is the allocated bytes of all
data directories over the live bytes. Times count from the end of the load, and the limit is 60 s.
"Written" is the bytes written to files of shares for each byte put. Values are 64 KiB but in the first row.

| case | limit | at the load's end | within the limit after | settled | written |
|---|---|---|---|---|---|
| all up, 1 MiB values | 2.0x | 1.94x | 0 s | 1.94x | 2.28 |
| all up | 2.1x | 2.00x | 0 s | 1.99x | 2.28 |
| written with 1 down | 2.5x | 2.46x | 0 s | 2.05x | 2.57 |
| 2 down | 2.5x | 2.61x | 3 s | 2.14x | 2.89 |
| 3 down | 2.5x | 2.81x | 8 s | 2.26x | 3.28 |
| 4 down | 2.5x | 3.06x | 10 s | 2.39x | 3.74 |
| those 1, 2, 3, 4 back | 2.1x | | 3, 9, 11, 18 s | 1.96x to 1.97x | |
| Zipf overwrites of 50 GB, **tmpfs** | 2.5x | 5.05x | 12 s | 2.30x | 4.59 |
| two thirds of 30 GB deleted, tmpfs | 2.5x | 6.00x | 16 s | 2.29x | 4.05 |
| two thirds of 30 GB deleted | 2.5x | 5.98x | 58 s | 2.23x | 3.77 |

On 25 separate machines, each with its own ext4 disk, the Zipf run stood at 7.70x at the load's end, was
under 2.5x after 24 s and settled at 2.28x. Where all 25 share one ext4 disk it was stopped unfinished
after 380 s, load included, so there is no figure for that; and the deletion met its limit with 2 s to spare. The rows for
2 and 3 down, the last row and the keys below were measured at a slightly later commit than the rest,
after the store had begun to reuse dead files. [The journal](../decisions/compaction.md) has more.

**A wiped server** is whole again at 155 to 173 MB/s of its own shares, in under 5 s. Beside `live` at
100 MB/s it gets 56 to 60 MB/s, and the load's put p99 is 86 to 151 ms, against 58 to 93 ms alone
([details](../decisions/healing.md)).

**20 million keys** of 64 bytes, on 5 servers:

| | limit | 2,048 writes in flight | 128 in flight, on tmpfs, on a busy machine |
|---|---|---|---|
| writes a second | | 106,000 | 37,000 |
| a server's peak memory | 1 GiB | 513 MiB | 956 MiB, and 976 in a restart |
| the killed leader lists again after | 10 s | 0.7 s | 5.8 s |
| listing 1,000 keys: median, slowest of 100 | 50 ms | 3.4, 4.1 ms | 3.2, 4.2 ms |
| the index with its history, bytes a key | | 76 | 80 |

Those runs were made before packs were merged into volumes. [Scaling](../../docs/scaling.md#keeping-a-year) has the figures for 10^9 keys and 2 × 10^7 packs.

**Thirty minutes** of `live` at 20 MB/s, on 25 servers sharing one 8-core machine, with one to three of them
killed every 30 s and restarted 10 s later: 129 kills, no wrong answer, no failed request, and no write
over 0.65 s (`scripts/soak`, at `d7b1884`).

![Disk, memory, open files and latency over thirty minutes](../plots/soak.png)

Open files and latency show no trend, though put p99 over the whole run was 262 ms. The largest server
crept from 375 to 415 MiB after its caches had filled. Disk is flat at 6 GB for only 120 MB live: a busy
server keeps up to six files of 64 MiB beyond what it holds, which is 10 GB for 25 of them. This disk had
8 GiB, so what levelled the line was the servers freeing space in earnest as it neared full. The run
shows that they do; it does not show the higher level at which a large disk would have stopped.

### Keys and headers

Every voter stores each object's key and headers. These are single runs on 25 servers on one machine, on tmpfs, with 16,000 values of 64 KiB (1.05 GB) under keys of 31 bytes. The metadata
was random text. The figures are allocated bytes over live bytes.

| metadata | when `status` first said `settled` | 20 s later | of which shares | the index | the Raft log | index for each object on one voter |
|---|---|---|---|---|---|---|
| none | 2.01x | 1.99x | 1.93x | 0.03x | 0.01x | 88 bytes |
| 300 bytes | 2.22x | 2.15x | 1.94x | 0.15x | 0.05x | 404 bytes |
| 2,000 bytes | 3.41x | 2.96x | 1.93x | 0.82x | 0.21x | 2,141 bytes |

The Raft log's part falls as the data grows, and the index's does not. We project that values of 64 KiB stay under 2.5x with up to 1,400 bytes of headers while all servers are up, and with
up to about 290 while four are down.

## Against MinIO and etcd

Each system ran by itself on one 32-core virtual machine, all its servers on one ext4 disk, with fsync on,
fresh incompressible values and every read verified. Two figures are two runs; p99 is the worse run's.

| | Shardwright | MinIO | etcd |
|---|---|---|---|
| version | `1b7895c` | `7aac2a2` (February 2026) | 3.4.23 (Debian) |
| servers | 25 | 16, one drive each, `EC:8` | 25 |
| failures tolerated | 12 | 8 for reads, 7 for writes | 12 |
| PUT 64 KiB, a second | 8,249, 8,558 (p99 108 ms) | 341, 251 (420 ms) | 538 (235 ms) |
| PUT 1 MiB, MB/s | 750, 802 (259 ms) | 271, 217 (590 ms) | 34 (351 ms) |
| PUT 4 MiB, MB/s | 706, 746 (762 ms) | 359, 399 (1,024 ms) | 24 (1,223 ms) |
| Zipf GET 64 KiB, a second | 117,553, 120,690 (8 ms) | 3,349, 2,469 (120 ms) | 19,517 (30 ms) |
| requests in flight, in those four rows | 512, 128, 64, 512 | 32, 64, 32, 128 | 64, 8, 4, 256 |
| `live` within its limits, MB/s | 350 (400 missed) | 30 (40 missed), with one setting changed | not S3 |
| disk / raw, 64 KiB values | 1.99 | 4.01 | about 50 |
| disk / raw, 1 MiB values | 1.93 | 2.13 | about 50 |

The ceiling, from a program that only moves bytes among 25 servers and syncs them, was 1,700, 1,640 and
1,635 MB/s before, between and after the runs. At 1.92x that allows 850 to 884 MB/s of ingest.

**Conditions.** Runs are short: 5 s after 2 s of warm-up (0.5 s for etcd's writes), and for `live` one
trial of 8 s after 6 s at each rate. All servers were up. At most one core was busy just before any timed
run in the table. The load average was 13 to 129, since it still counted the threads of the run before. The machine was
not quiet during etcd's second runs, so they are left out; they were 8 to 15% lower. Shardwright also deleted
old values during its writes, to keep 2 GiB; the others did not have to. It answered a few hundred 4 MiB
writes with SlowDown, and their retries count in the latency. MinIO and etcd have fewer requests in flight
because in brief trials more added latency and little or no throughput.

**What the table does not say.**

- One disk under all servers punishes a file and a sync for each object, which is MinIO's way, and favours
  batching, which is ours. MinIO is meant for many drives, preferably with XFS, and its default parity,
  `EC:4`, uses less disk than we do. Its sets stop at 16 drives, so `EC:8` is the nearest it comes to 12 of 25.
- With its defaults MinIO missed the limits of `live` at 5, 10 and 20 MB/s, on playlist overwrites alone
  (p99 332 to 363 ms). These contend with readers for a lock, which is retried after a pause of up to 250 ms
  or more. The 30 MB/s is with the internal setting `_MINIO_LOCK_RETRY_INTERVAL=5`, in milliseconds.
- The reads are of 2,048 keys, 128 MiB, which fit in the cache of each Shardwright server. MinIO has no such
  cache and gathers shards for every read. The row compares hot reads, not decoding.
- etcd is meant for small values on 3 to 7 members, and this is an old release. It is here to show what
  surviving 12 failures costs with whole copies. Each value lies in every member's log and in its database:
  50x until logs are purged, and 25x at best. With preallocated files we saw 62x to 65x, on under 200 MB.
- Disk is allocated bytes after loading fresh keys: 2 GiB for Shardwright, 128 and 512 MiB for MinIO.

**To repeat it.** Give `--warmup 2 --duration 5` to each PUT and GET run, and measure disk with `du -sB1`.

    benchmarks/bench put-64k               # and put-1m, put-4m
    benchmarks/bench get-64k --keys 2048
    benchmarks/bench live --rate 350 --duration 8

MinIO refuses loopback peers in a container, so each server gets a network namespace, and the client one
with the bridge. The threshold lets it use directories on the root file system. As root:

    ip netns add hub
    ip -n hub link add br0 up type bridge
    ip -n hub addr add 192.0.2.254/24 dev br0
    export MINIO_ROOT_USER=benchuser MINIO_ROOT_PASSWORD=benchsecret MINIO_STORAGE_CLASS_STANDARD=EC:8 \
        MINIO_ROOTDRIVE_THRESHOLD_SIZE=1GiB MINIO_UPDATE=off MINIO_BROWSER=off
    drives=$(for i in $(seq 16); do echo "http://192.0.2.$i:9000$PWD/data/m$i"; done)
    for i in $(seq 16); do
        ip netns add m$i
        ip -n hub link add v$i mtu 65000 type veth peer name eth0 mtu 65000 netns m$i
        ip -n hub link set v$i master br0 up
        ip -n m$i addr add 192.0.2.$i/24 dev eth0
        ip -n m$i link set eth0 up
        ip -n m$i link set lo up
        ip netns exec m$i minio server --address :9000 $drives &
    done
    AWS_ACCESS_KEY_ID=benchuser AWS_SECRET_ACCESS_KEY=benchsecret ip netns exec hub \
        shardwright bench --endpoints "$(seq -s, -f 192.0.2.%g:9000 16)" put --size 1M --concurrency 64 --keep

etcd gets larger limits and more patient elections, and a fresh cluster for each run:

    members=$(for i in $(seq 10 34); do echo "e$i=http://127.0.0.1:238$i"; done | paste -sd,)
    for i in $(seq 10 34); do
        peer=http://127.0.0.1:238$i client=http://127.0.0.1:237$i
        etcd --name e$i --data-dir data/e$i --initial-cluster "$members" \
            --listen-peer-urls $peer --initial-advertise-peer-urls $peer \
            --listen-client-urls $client --advertise-client-urls $client \
            --max-request-bytes 8388608 --quota-backend-bytes 8589934592 \
            --heartbeat-interval 250 --election-timeout 2500 &
        sleep 0.15
    done

Its load came from a short program on the official Go client (3.5.21), which is not in this repository: a
closed loop of `Put`, or of linearizable `Get` with Zipf exponent 0.99, going round the 25 members. The
nearest public tool is etcd's own `benchmark`, which we did not run, and which does not verify what it reads.

## One machine, before `16c6663`

All servers and the load generator shared an idle 32-core machine. Each cell has runs of 5 to 20 s, in order, and gives the p99 of the worst class in ms. Before a semicolon they are of `6b6deb8`,
and after it of `ea9d4939`, each in turn with the old version ([raw](../../benchmarks/results/one-machine.txt)).

| | those builds | `80c4248` |
|---|---|---|
| `live`, 450 MB/s, on disk | 171, 170, 192; 137, 132, 164 | 671, 167, 143; 374, 140, 220 |
| `live`, 650 MB/s, on tmpfs | 208, 220, 352; 206, 222, 276 | 692, 288, 250; 294, 421, 198 |
| `mix-64k`, 6,000 writes a second, on disk | 123, 117, 120; 105, 103, 121 | 116, 99, 109; 125, 90, 107 |
| `live` behind links of 1 Gbit/s, `link_mbit` set, 190 MB/s | 294, 327, 218; 266, 207, 242 | at 76 MB/s: 385, 366, 460 |
| the same with the rate measured, 152 MB/s | 204, 248, 202 | |

Behind slow links, three of six runs at 190 MB/s missed the limit, and only for the 4 MiB puts.
With 2 ms of delay between servers and a light load, the median write took 8.9 to 9.8 ms and the median read 5.7 to 6.3, at `27e28a7`.

**Overload.** Offered twice those rates, in three runs each, the cluster stored 936 to 965 of 1,300 MB/s on tmpfs, where `80c4248` stored 633 to 813. One request failed in all. Behind slow links it stored 375 of 380 MB/s, while
reads got `SlowDown` and took up to 8 s. In one series at 350 MB/s that alternated between two file systems, [9 of 24 runs fell seconds behind](../decisions/spare-segments.md#on-and-off). The likely cause was [memory that the virtual machine had handed back to its host](../decisions/cold-memory.md), of which servers now touch far less.

## What the fixes before `16c6663` cost

Together, the fixes since `678a4b7` cost little on a fast network. On one machine with 25 servers at 450 MB/s, the medians of three runs of each were 42.1 rather than 40.9 CPU-seconds per GB, with the same memory.
The median put took 74 ms in both, and p99 went from 261 to 227 ms for puts and from 92 to 78 ms for gets, which is within the noise. That was at `1eb3bd5b`.
Every write now takes one more round trip, in which the leader confirms its lead. That costs more where servers are far apart. A failover takes 0.1 to 0.5 s longer. The highest rate was not measured again.
