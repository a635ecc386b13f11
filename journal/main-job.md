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
