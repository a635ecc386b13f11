# The main job, measured against `16c6663`

The aim is twice the rate, at half the CPU and with half the wait. `benchmarks/main-job` prints each figure for two builds in turn. All runs here had 25 servers and the generator on one virtual machine of 32 cores,
with every answer verified. [Performance](../../docs/performance.md#one-machine) has the latest.

## The host decides the tail

The machine ran nothing else, but its host did. When its processors waited for the host's for a fifth of their time, `16c6663` held 250 to 300 MB/s, and offered 500 it fell ten seconds behind. With under 2% of waiting it met the limits at 500.
So a rate that was held means nothing without that figure. Cores and medians are steadier.

## What the checks of format 11 cost

At 500 MB/s on tmpfs, in the one quiet run of three, `16c6663` took 19.0 cores and `4496ffd1` 19.6. That build has the hashes, the verified coding and the new quorums, and no work on speed.

## The allocator

This is `4496ffd1` in that same run: cores, then the median put and get in ms.

| | 500 MB/s, tmpfs | 350 MB/s, disk |
|---|---|---|
| as it was | 19.6; 49, 37 | 16.8; 161, 54 |
| no huge pages | 21.3; 129, 60 | 17.6; 56, 25 |
| no huge pages, and freed memory kept for 30 s | 20.9; 56, 38 | 17.3; 54, 26 |
| freed memory kept for 30 s | 20.0; 47, 37 | 16.6; 51, 25 |

Turning huge pages off had cured collapses on a crowded machine. Here it cost 3 to 8%, and every variant collapsed when the host was busy. Thin link-time optimization with `panic=abort` saved 2 to 3%, and was not adopted.

## Why the CPU hardly fell

Each change saved more at a light load than at the peak. Our guess is that batches pace themselves, so a server that is quicker makes more and smaller ones: the saving shows as a shorter wait.
Shortening the pack's wait to 16 ms and the round interval to 8 took 18.7 cores in place of 16.6, with no clear gain for reads.

A profile at 450 MB/s, beside other work, had 45% in the kernel, of which about 8 points were for fresh pages. Copies took 5%, MD5 4%, the cipher 3%, and no module of ours over 1.5%. A segment still costs 87 sends and 17 syncs.

**Left to try.** Fewer messages for each write; one pooled buffer from socket to disk; and fewer rounds for a put, whose median has hardly moved.

## A server killed every 10 s

`benchmarks/failures churn --churn-rate 350` ran on 32 otherwise idle cores. No answer was wrong.

| build | seconds | requests that failed | worst p99, ms |
|---|---|---|---|
| `16c6663`, two runs | 60 | 390; 0 | 11,010; 889 |
| `336eed51`, two runs in turn with those | 60 | 2,420; 24,089 | 11,010; 14,025 |
| `336eed51` with eight threads for two | 24 | 2,557 | 14,942 |
| `336eed51` with `MIMALLOC_ALLOW_THP=0` | 24 | 0 | 66 |

The choice to keep huge pages, above, was made without any restarts. Further runs confirmed that they were the cause, and [they are now off](../decisions/cold-memory.md#huge-pages-are-off).

On eight crowded cores, with `live` at 100 MB/s and a kill every 8 s, `ddca9a68` failed 11,277 requests, and the new build none. On 32 idle cores at 350 MB/s, three runs of 40 s failed none, with a worst p99 of 74 to 96 ms.
`16c6663` failed none in turn with those either, at 102 to 129 ms.

## Both builds in turn

All servers and the load generator shared an idle virtual machine of 32 cores. `benchmarks/main-job` ran the two builds in turn, three times, and measured 4 s after 6 s of warm-up. Times are medians, in ms.

| | | `ffcd6d6f` | `16c6663` |
|---|---|---|---|
| `live`, 500 MB/s, on tmpfs | the servers' cores | 17.0, 16.8, 17.1 | 24.2, 19.7, 19.8 |
| | put | 33, 31, 30 | 130, 41, 44 |
| | get | 11, 11, 10 | 46, 34, 37 |
| `mix-64k`, 6,000 writes a second, on tmpfs | the servers' cores | 22.5, 22.7, 23.3 | 22.0, 22.7, 23.0 |
| | put | 32, 31, 33 | 48, 41, 40 |
| | get | 14, 13, 15 | 29, 29, 29 |
| `live`, 400 MB/s, on tmpfs, servers 2 ms apart | put | 45, 44, 44 | 56, 51, 50 |
| | get | 15, 15, 15 | 33, 31, 31 |
| `live`, 20 MB/s, on disk, servers 2 ms apart | put | 26, 25, 26 | 26, 25, 25 |
| | get | 4.4, 4.3, 4.6 | 6.5, 6.3, 6.4 |

At higher rates on tmpfs, this is the p99 of the worst class, in ms, from runs of the same kind:

| | `336eed51` | `16c6663` |
|---|---|---|
| `live`, 650 MB/s | 158, 175, 140 | 3,424, 232, 259 |
| `live`, 800 MB/s | 561, 614, 487 | 672, 651, 483 |
| `live`, 1,000 MB/s | 811, 1,098, 1,229 | 6,095, 1,942, 2,998 |
| `mix-64k`, 9,000 writes a second | 137, 133, 132 | 157, 158, 174 |
| `mix-64k`, 12,000 writes a second | 971, 1,401, 1,425 | 1,155, 1,073, 1,171 |

We aimed at twice the rate, half the CPU and half the wait. Reads under load met that; the rate, the CPU and puts did not.

## With versions, authors and levels, and without huge pages

`dab52f9b` and `16c6663` ran in turn on an idle machine of 32 cores, three times for 8 s, on tmpfs. The first run of `16c6663` was also the first to touch that machine's memory.

| load | build | the servers' cores | median put, ms | median get, ms | worst p99, ms |
|---|---|---|---|---|---|
| `live`, 500 MB/s | `16c6663` | 22.7 / 19.9 / 19.9 | 65 / 41 / 42 | 39 / 35 / 36 | 426 / 124 / 159 |
| | `dab52f9b` | 18.9 / 18.1 / 18.5 | 37 / 34 / 35 | 13 / 12 / 12 | 141 / 114 / 131 |
| `mix`, 6,000 a second | `16c6663` | 25.3 / 24.9 / 25.4 | 53 / 51 / 53 | 28 / 27 / 28 | 185 / 167 / 178 |
| | `dab52f9b` | 26.3 / 25.7 / 25.9 | 58 / 53 / 51 | 23 / 21 / 20 | 199 / 173 / 172 |
| `live`, 400 MB/s, 2 ms apart | `16c6663` | 19.6 / 19.2 / 19.4 | 51 / 50 / 52 | 34 / 31 / 33 | 117 / 102 / 111 |
| | `dab52f9b` | 16.6 / 16.1 / 16.5 | 45 / 45 / 46 | 15 / 15 / 15 | 90 / 89 / 90 |

**Some of the gain in CPU has gone.** On another such machine, a build that had only lost its huge pages took 0.86 times the CPU of `16c6663` for `live`, and 1.02 for `mix`. This one takes 0.93 and 1.02.
Versions, authors in the log, levels, the voters' hand-over and rounds that ask all followers came in between. We have not measured them one by one, so it is not shown that versions cost under 2%.

Behind links of 1 Gbit/s, these are single runs of 6 s, before shares got their head start. Times are the median and the p99, in ms.

| `live`, MB/s | `16c6663`: put; get | `f9e80921`: put; get |
|---|---|---|
| 150 | 50, 203; 35, 135 | 45, 202; 20, 135 |
| 190 | 58, 217; 42, 174 | 54, 239; 27, 179 |
| 230 | 79, 256; 51, 191 | 71, 255; 38, 214 |

## The last runs

These are rows of `benchmarks/main-job --peak 500 --mix-peak 6000`, three times in turn, with `16c6663` making the load. First came `424f8dcf`, for 6 s each. The processors waited for the host's for 1% of the first run, and hardly at all later.

| row | build | the servers' cores | median put, ms | median get, ms | worst p99, ms |
|---|---|---|---|---|---|
| `cpu` | `16c6663` | 21.1 / 20.7 / 21.0 | 53.8 / 48.4 / 47.4 | 37.6 / 36.9 / 36.9 | 199 / 157 / 153 |
| `cpu` | `424f8dcf` | 16.2 / 15.7 / 15.9 | 35.3 / 32.0 / 35.3 | 12.3 / 11.3 / 12.2 | 92 / 87 / 103 |
| `mix-cpu` | `16c6663` | 23.5 / 24.0 / 22.8 | 51.7 / 43.3 / 36.1 | 30.0 / 28.5 / 28.0 | 147 / 104 / 87 |
| `mix-cpu` | `424f8dcf` | 20.4 / 20.1 / 19.1 | 38.9 / 39.2 / 34.0 | 14.9 / 14.9 / 12.3 | 117 / 135 / 94 |
| `wait` | `16c6663` | 19.0 / 20.0 / 19.0 | 51.7 / 55.6 / 48.4 | 32.5 / 35.3 / 32.6 | 114 / 134 / 108 |
| `wait` | `424f8dcf` | 15.1 / 14.8 / 13.5 | 46.3 / 45.1 / 41.5 | 16.3 / 16.0 / 15.0 | 89 / 88 / 78 |
| `idle` | `16c6663` | 5.4 / 5.0 / 4.8 | 26.2 / 24.3 / 23.7 | 6.7 / 6.5 / 6.2 | 51 / 45 / 46 |
| `idle` | `424f8dcf` | 4.8 / 4.5 / 4.1 | 26.2 / 26.0 / 23.8 | 4.7 / 4.8 / 4.2 | 51 / 52 / 50 |

So the CPU fell to 0.76 times that of `16c6663` for `live`, and 0.86 for `mix`. It had been 0.93 and 1.02.

Then came `3a91c1b5`, for 5 s each, on another machine. Its host became busy after the second run of `16c6663`, and in the later runs of these rows the processors waited for 7 to 16% of their time.

| row | build | the servers' cores | median put, ms | median get, ms | worst p99, ms |
|---|---|---|---|---|---|
| `cpu` | `16c6663` | 20.7 / 20.3 / 19.4 | 46.8 / 49.2 / 78.3 | 36.9 / 36.6 / 38.9 | 136 / 153 / 199 |
| `cpu` | `3a91c1b5` | 16.1 / 16.7 / 16.2 | 37.9 / 81.4 / 52.5 | 12.9 / 25.2 / 16.3 | 99 / 408 / 228 |
| `mix-cpu` | `16c6663` | 23.2 / 22.7 / 20.7 | 37.9 / 42.5 / 81.9 | 28.3 / 29.2 / 42.0 | 99 / 125 / 243 |
| `mix-cpu` | `3a91c1b5` | 19.7 / 19.1 / 19.0 | 34.3 / 159.7 / 64.8 | 12.8 / 70.7 / 24.2 | 94 / 350 / 214 |
| `wait` | `16c6663` | 19.8 / 19.2 / 18.3 | 53.2 / 56.1 / 75.3 | 32.4 / 32.8 / 38.1 | 115 / 117 / 189 |
| `wait` | `3a91c1b5` | 14.4 / 15.4 / 15.1 | 45.1 / 107.0 / 62.5 | 16.1 / 36.4 / 20.7 | 84 / 309 / 161 |
| `idle` | `16c6663` | 4.9 / 5.1 / 5.0 | 24.4 / 25.3 / 26.6 | 6.3 / 6.7 / 6.5 | 44 / 52 / 52 |
| `idle` | `3a91c1b5` | 4.2 / 4.9 / 4.6 | 25.1 / 32.5 / 28.7 | 4.3 / 5.6 / 5.2 | 49 / 61 / 59 |

These single runs came while it was still quiet:

| | `3a91c1b5` | `16c6663` |
|---|---|---|
| `held`, MB/s, searching from 750 and from 600 | 662.5 | 627.0 |
| `disk`, MB/s, searching from 350 | 471.6 | 516.2 |
| `overload`: stored, of the rate held | 117% | 114% |
| its p99 of a refusal; its worst p99, ms | 872; 3,785 | 721; 3,572 |
| well again after; the flood overran by, s | 1; 1.3 | 1; 1.6 |
| the most memory, MiB | 484 | 466 |

**A fifth less CPU did not raise the rate held** by as much as a step of the search, and on disk the new build is one step lower.

The roofline was 7.14 core-seconds a GB: TCP 2.01, the cipher 2.49, MD5 1.49 and files 1.14. It gave the disk 388 MB/s of `live`. Both builds held more, so one writer's rate is no bound for this disk.

SeaweedFS took rising rates for 5 s each, with one cluster on disk and one on tmpfs. The processors waited for 20% and 13% of those runs, which is unfair to it. On disk, no result for 250 MB/s came before our time limit.

| SeaweedFS | MB/s offered | stored | median put; get, ms | worst p99, ms | failed |
|---|---|---|---|---|---|
| synced, on disk | 100 | 101 | 18; 2.5 | 124 | 0 |
| | 150 | 153 | 21; 2.8 | 169 | 0 |
| | 200 | 45 | 10,813; 58 | 12,583 | 2,172 |
| on tmpfs | 200 | 208 | 49; 8.6 | 469 | 0 |
| | 300 | 298 | 274; 40 | 696 | 0 |

**Not measured.** We allowed a search at most 80 s, and one takes about 90. That cut off each build's search of `mix`, and its second and third of `held`. No time was left for `links`.

## The last runs with failures

These are single runs of `benchmarks/failures` on 32 cores. The new build is `66105e5f`, which still left refused bodies unread, so its overloaded run may not hold for later builds.

| | new | `16c6663` |
|---|---|---|
| `failover`: the slowest write, killed; paused, ms | 95; 647, and again 102; 614 | 177; 1,065 |
| `job`, eight down, 110 MB/s: stored; worst p99, ms; bytes sent for each | 109; 249.9; 9.6 | 109; 301; 10.5 |
| eight down, 136 MB/s | 135; 481; 9.6 | 135; 479; 10.6 |
| twelve down, 40 MB/s | 39.6; 276; 18.2 | 39.5; 289; 18.3 |
| twelve down, 120 MB/s | 48.6; 10,945; 23.5, and 616 requests failed | 0; 11,207, and 2,295 failed |
| `churn` at 490 MB/s for 600 s, with 61 kills | none failed; worst p99 130 ms | |
| `rolling` at 490 MB/s for 45 s, with 12 restarts | none failed; worst p99 147 ms | |

The refills ran behind 200 Mbit/s. The old build had less to refill, so that it took about as long, and ran on another machine. Figures in brackets leave out the first and the last tenth.
A first try of both cases with `66105e5f` and 10,000 MiB was cut off at 150 s; these two took 171 s together.

| build | servers | `--mib` | seconds | of the link | bytes sent for each | seeks a MB | CPU-seconds a GB | peak MiB |
|---|---|---|---|---|---|---|---|---|
| `16c6663` | 1 | 2,500 | 46 | 18% (18%) | 14.7 | 82 | 263 (259) | 284 |
| `3a91c1b5` | 1 | 8,000 | 31 | 82% (94%) | 13.9 | 2.6 | 128 (116) | 339 |
| `16c6663` | 8 | 1,200 | 44 | 9% (11%) | 14.9 | 81 | 140 (123) | 350 |
| `3a91c1b5` | 8 | 8,000 | 45 | 58% (69%) | 2.7 | 0.35 | 31 (27) | 548 |

`benchmarks/chunk-delay --segments 10` ran once with `66105e5f`, on disk and with no other load. Its 2,000 chunks took 2.5 ms at the median, 10 ms at p99, and 47 ms at most.
