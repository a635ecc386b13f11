# One event loop, and more only while work waits

**What holds now.** `crates/loops` schedules a server's tasks. They share one queue, which one thread runs between two looks at its sockets. Tokio provides only the sockets, the timers and the threads for long disk work.

## The problem

Most tasks run for a few microseconds, and Tokio's scheduler wakes a thread whenever two are ready. Raft had a thread of its own, and every sync and every round of applying went to another and back.
With 25 servers at 39 MB/s, a segment cost 535 context switches, and over half of the servers' time was the kernel's.

## Options

| option | verdict |
|---|---|
| One Tokio thread | [Tried before](cost-of-a-byte.md#also-tried): 7 to 11% cheaper, but a busy server gets one core. |
| One loop for peers, and further loops for clients | Not built. Coding and encryption for peers would still get one core, and a connection cannot easily move. |
| Holding Tokio's spare workers in its hook for waking | Not built. A worker that is held counts as searching, so a wake-up from a disk thread would be lost. |
| Applying and syncing on the loop, by a switch | Not built. The right setting depends on the file system and on the index's cache, and a hung disk would stop the pings. |
| **One queue, with threads called as needed** | Chosen. No protocol code changes, and the simulator's model stays true: any task may run beside any other, and disk work takes any time. |

## The rules

- Another thread is called when a job has waited 1 ms. If the loops worked for 85% of the last 100 ms, that is 30 µs, or a few clients who each wait for their answer would get one core.
- Each place that calls `Env::blocking` is timed. If its mean is under 0.3 ms a loop does the work, but only one loop at a time, and a spare thread stands ready.
- A watchdog looks every 8 ms whether the loops are stuck. On an idle server it looks every 100 ms, and no disk work is done on a loop.
- Raft's task gives up [its own thread](lookahead.md), and instead joins the queue at place 32 at the latest.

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

## TLS records in place

This was [built and taken out](cost-of-a-byte.md#tls-records-in-place-built-and-taken-out) once, since its gain was within the noise of runs in turn. Runs at the same time agree far better, and show 4% even where few bytes move. So it is back.

## What did not pay

| tried, nine servers at 25 MB/s, at the same time | core-seconds a GB |
|---|---|
| loops | 49.1 |
| the program's code in huge pages | 47.8 |
| `SCHED_BATCH` | 48.3 |
| Reno in place of BBR | 49.0 |
