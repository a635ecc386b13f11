# One event loop, and more only while work waits

**What holds now.** `crates/loops` schedules a server's tasks. They share one queue, which one thread runs between two looks at its sockets. Tokio provides only the sockets, the timers and the threads for long disk work.

## The problem

Most tasks run for a few microseconds, and Tokio's scheduler wakes a thread whenever two are ready. Raft had a thread of its own, and every sync and every round of applying went to another and back.
With 25 servers at 39 MB/s, a segment cost 535 context switches, and over half of the servers' time was the kernel's.

## Options

| option | verdict |
|---|---|
| One Tokio thread | [Tried before](../runs/cost-of-a-byte.md#also-tried): 7 to 11% cheaper, but a busy server gets one core. |
| One loop for peers, and further loops for clients | Not built. Coding and encryption for peers would still get one core, and a connection cannot easily move. |
| Holding Tokio's spare workers in its hook for waking | Not built. A worker that is held counts as searching, so a wake-up from a disk thread would be lost. |
| Applying and syncing on the loop, by a switch | Not built. The right setting depends on the file system and on the index's cache, and a hung disk would stop the pings. |
| **One queue, with threads called as needed** | Chosen. No protocol code changes, and the simulator's model stays true: any task may run beside any other, and disk work takes any time. |

## The rules

- Another thread is called when a job has waited 1 ms. If the loops worked for 85% of the last 100 ms, that is 30 µs, or a few clients who each wait for their answer would get one core.
- Each place that calls `Env::blocking` is timed. If its mean is under 0.3 ms a loop does the work, but only one loop at a time, and a spare thread stands ready.
- A watchdog looks every 8 ms whether the loops are stuck. On an idle server it looks every 100 ms, and no disk work is done on a loop. If all are busy, it [runs the urgent jobs](../bugs/data-loss/starved-voters-stall-the-order.md).
- Raft's task gives up [its own thread](lookahead.md), and instead waits behind at most 32 other jobs, or fewer if those are long. [So do pings](../bugs/data-loss/woken-servers-refuse-shares.md).
- Beyond 0.5 ms, the server's own jobs wait only an eighth as long as its clients' connections.

## What each part gains

These are nine servers under `live` on tmpfs, in core-seconds a GB. The builds in a column ran at the same time on the same eight cores of a crowded machine, once. Such a load is mostly fixed cost.

| | 12 MB/s | 10 MB/s | switches a segment |
|---|---|---|---|
| Tokio | 106.6 | 125.2 | 600, 665 |
| loops: 0.5 ms of patience, the watchdog every 3 ms | 95.2 | | 295 |
| and disk work of up to 2 ms on the loop | 94.3 | | 282 |
| and 2 ms of patience | 88.9 | | 265 |
| and the watchdog every 10 ms | 88.4 | | 186 |
| **as chosen** | | 96.6 | 212 |
| **and TLS records in place** | | 92.9 | 211 |

**The gain shrinks with the load.** Batches pace themselves, so what a server saves it spends on smaller ones. With 25 servers at 500 MB/s on 32 cores, a build with this and other changes took 17.9 cores where `16c6663` took 18.5.
Under `mix` on full cores, loops cost 57 and 58 core-seconds a GB and Tokio 52 and 59, though the median PUT fell from 430 ms to 217 and 289.

## A hung disk, and slow links

Five servers with `threads = 1` ran `mix` on tmpfs, and every sync of each in turn was made to hang. Each time one hung on a loop. That server stayed `up` and answered HTTP within 5 ms, and the slowest write took 66 ms.

Behind links of 250 Mbit/s at 35 MB/s, the median PUT took 80 and 58 ms with loops, and 56 and 75 with Tokio. That is no difference.

## A busy server

These are three servers on the same eight cores, in turn, with 2 s measured.

| | Tokio | loops |
|---|---|---|
| one writer of 64 KiB: the median, ms | 2.8 | 1.6 |
| 16 readers: reads a second, and the servers' cores | 5,394 with 2.0 | 5,549 with 1.2 |
| `put-1m`, MB/s | 1,311 and 1,022 | 515, 1,017 and 1,116 |

The slow run had 1 s of warm-up, and three times the usual time in the kernel. We suspect fresh memory, but did not profile it. The other two took 6.6 and 6.7 cores.

**Clients wait longest.** With one queue in order of arrival, each of a write's dozen steps waited behind every connection. These pairs of sets of three ran at the same time, and filled the cores.

| | in order of arrival | own work first |
|---|---|---|
| `mix` at 2,000 writes a second: median PUT / GET, ms | 336 / 103 | 158 / 57 |
| at 1,900 | 114 / 35 | 97 / 32 |
| `put-64k`, writes a second | 5,243 | 5,533 |
| `get-64k`, reads a second | 16,928 | 20,285 |

In sets of nine, whose queues are short, the medians did not move. Their p99 was lower under `live`, and higher under `mix` (201 ms against 160).

**Four threads for each voter of `cluster up`,** in place of two, cost no CPU, and took the median 4 MiB PUT from 142 to 114 ms in one pair, and from 73 to 65 in another.

## TLS records in place

This was [built and taken out](../runs/cost-of-a-byte.md#tls-records-in-place-built-and-taken-out) once, since its gain was within the noise of runs in turn. Runs at the same time agree far better, and show 4% even where few bytes move. So it is back.

## What did not pay

| tried, nine servers at 25 MB/s, at the same time | core-seconds a GB |
|---|---|
| loops | 49.1 |
| the program's code in huge pages | 47.8 |
| `SCHED_BATCH` | 48.3 |
| Reno in place of BBR | 49.0 |

| later runs of the same kind | core-seconds a GB, without and with | median PUT / GET, ms |
|---|---|---|
| a *pulse*: the loop sleeps until 1 ms after its last look | 63.7, 63.0 | from 48 / 17 to 54 / 20 |
| a pulse of 3 ms | 63.7, 60.0 | from 48 / 17 to 79 / 26 |
| shares and fragments of up to 64 KiB on the ordering connection | 48.0, 48.3; under `mix` 88.1, 86.2 | the same |
| jemalloc | 92.9, 94.3, with a fifth less memory; `put-1m` 5.9 to 6.6, 7.6 | |
| a stack of 32 freed blocks of each small size, in front of mimalloc | 92.9, 89.7; 63.7, 62.7 | |

With 15 servers alone on nearly full cores, at 150 MB/s, a pulse saved more, and still cost more waiting than it saved. These runs were in turn.

| pulse | the servers' cores | median PUT / GET, ms |
|---|---|---|
| none | 5.8, 6.0, 5.3 | 51 / 22, 59 / 24, 35 / 16 |
| 2 ms | 5.2 | 71 / 31 |
| 5 ms | 4.5 | 115 / 52 |
| none, but never eager for threads, disk work of up to 1.5 ms on the loop, and a look at the sockets every 1 ms | 5.5, 5.3 | 45 / 22, 45 / 20 |

Two further runs in a row, of the second and the last kind, stalled for seconds, and we did not find why. The last row is within the noise, and would put real disks' syncs on the loop.

The stack of freed blocks tested a guess: mimalloc takes 5% of a server, mostly in misses of the cache, since it does not reuse the block that was freed last. The gain is too small for an allocator of our own with `unsafe` code.
[The patch](../patches/event-loops-tried.patch) has the pulse, the one connection and that allocator. Both [the pulse](calm-loops.md) and [the allocator](warm-blocks.md) came back later.

Telling disk work that waits from work that computes, by `getrusage`, was written and dropped unmeasured: moving the limit from 0.3 to 2 ms had changed only 1%.

Two trials collapsed in all of their four or six clusters at once, with most of the time in the kernel. Tokio's build was in neither. When both were then offered too much side by side, it collapsed further than the loops.

## What is left

**Seen, and not traced:** in one run of the whole suite, at a load average of 300 to 440, busy servers sent no pings for 2 to 5 s, which failed several tests. A set of three under PUTs beside that run did the same twice.
Servers then ignored `TOKIO_WORKER_THREADS`, and so had up to 32 threads where the tests ask for two. That does explain one failed limit on memory. With it fixed, two of those tests passed four runs each at a load of 100, which proves little.

The profile is flat, and nearly all of it runs on cold caches: a message costs about 45 µs from end to end. With 25 servers at 90 MB/s, the kernel's sending, receiving and waiting for peers are 22%, and the links' own code 9%.
So the lever is the number of rounds and messages. Encoding messages straight into a link's buffer, and pooling frames, could each save about 1%, and were not built.

The steps of this mechanism are in [the design](../../docs/design/load.md#threads).
