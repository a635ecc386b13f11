# The main job, measured against `16c6663`

The aim is twice the rate, at half the CPU and with half the wait. `benchmarks/main-job` prints each figure for two builds in turn. All runs here had 25 servers and the generator on one virtual machine of 32 cores,
with every answer verified. [Performance](../docs/performance.md#one-machine) has the latest.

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

The choice to keep huge pages, above, was made without any restarts. Further runs confirmed that they were the cause, and [they are now off](cold-memory.md#huge-pages-are-off).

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
