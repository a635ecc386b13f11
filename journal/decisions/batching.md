# One rule for batches

**What holds now.** A gateway's wait for a fuller pack and the leader's round interval both follow how late that server's own timers are. Up to 1.4 ms they are a tenth of `pack_wait_ms` and `round_interval_ms`, and from 2.2 ms all of them.
The leader may have four rounds in flight, where it had two. The machine's CPU pressure and thrift no longer have a part in it.

## The problem

At 400 MB/s a PUT spent 17 of its 46 ms waiting for batches, with a third of the processors idle. [Short batches](../runs/fixed-batches.md) cured that, but the pressure could not tell when they must grow again.
On separate machines that were 60% idle, [the pressure was that of the network's tunnels](../runs/where-the-time-goes.md).

## The signals

[A patch](../patches/batching-signals.patch) fixed the part of the longest waits (B), and recorded four signals. These are single runs of 4 s, with 25 servers on an idle machine of 32 processors, on tmpfs. Rows with a B have four rounds in flight, and deletes leave at once.
*Queues* is the median ping's round trip beyond the least. *Run queue* is the time that the server's threads wait for a processor, for each second that they run.

| load | B | cores | median PUT; GET, ms | pressure | queues, ms | run queue | timers' lateness, ms |
|---|---|---|---|---|---|---|---|
| `live`, 20 MB/s, 2 ms apart | as it was | 3.4 | 19.1; 4.5 | 0.10 | 0.2 | 0.70 | 1.0 |
| | 0.12 | 3.3 | 17.2; 4.4 | 0.11 | 0.2 | 0.70 | 1.1 |
| 150 MB/s | 0.12 | 9.2 | 9.7; 3.3 | 0.22 | 0.2 | 0.55 | 1.1 |
| 400 MB/s, 2 ms apart | as it was, twice | 16.1, 14.9 | 43.0; 15.2 and 41.5; 14.3 | 0.25 | 1.0 | 0.49 | 1.2 |
| | 0.12 | 17.3 | 31.0; 13.8 | 0.26 | 1.1 | 0.50 | 1.3 |
| 550 MB/s, 2 ms apart | as it was | 17.8 | 64.3; 21.1 | 0.27 | 2.0 | 0.55 | 1.7 |
| | 0.12 | 19.7 | 41.2; 18.8 | 0.27 | 2.2 | 0.54 | 1.7 |
| | 0.4 | 17.9 | 57.6; 20.0 | 0.27 | 2.2 | 0.58 | 1.7 |
| | 1 | 15.5 | 73.2; 24.2 | 0.24 | 1.7 | 0.47 | 1.5 |
| 750 MB/s | 0.4 | 20.1 | 71.7; 20.2 | 0.24 | 2.7 | 0.53 | 2.2 |
| | 1 | 18.8 | 78.8; 23.3 | 0.24 | 2.4 | 0.49 | 2.2 |
| `mix`, 7,000/s | 0.12 | 23.5 | 35.8; 18.3 | 0.23 | 1.8 | 0.56 | 1.8 |
| | 0.4 | 20.1 | 31.6; 12.5 | 0.15 | 1.2 | 0.41 | 1.4 |
| | 1 | 17.3 | 34.6; 15.9 | 0.16 | 0.8 | 0.19 | 1.5 |
| `mix`, 9,000/s | 1 | 21.2 | 59.4; 24.2 | 0.20 | 2.1 | 0.49 | 2.0 |

| signal | verdict |
|---|---|
| the machine's pressure | It is 0.22 to 0.27 from 150 to 750 MB/s. |
| the run queue | We expected the most of it. It is highest at the lightest load, where all servers wake at once for little work. |
| queues in a round trip | It rises with the load, and a rule on it gave 30 to 32 ms at 400 MB/s. But it also rises with a busy link or a tunnel, where a longer wait saves little. |
| how long the last batch took | That grows with distance, slow disks and large values. Not built. |
| **the timers' lateness** | It rises with the load, is the server's own, and includes what a host takes. It needs nothing of the kernel. |

Rounds shorter than 2 ms gained nothing (30.5 ms against 31.0), and nor did half the thrift (31.1).

## What it gains

Three runs in turn with the build before it, on the same kind of machine. The new build also [chooses levels by lateness](levels-by-lateness.md), which by itself moved the median PUT from 31.0 to 30.7 ms in one pair of trials.
The host took 7.5 processors during the old build's first run at 700 MB/s.

| | before | now |
|---|---|---|
| `write-stages`, 400 MB/s, 2 ms apart: median PUT, ms | 48.4, 45.3, 47.1 | 36.1, 33.8, 32.6 |
| median GET | 17.2, 15.8, 16.6 | 14.8, 14.1, 14.3 |
| median DELETE | 31.0, 29.2, 30.5 | 22.9, 20.7, 20.2 |
| the worst class's p99 | 98, 92, 94 | 117, 116, 103 |
| the servers' cores | 14.8, 15.0, 15.4 | 17.0, 17.0, 17.8 |
| `bursts live:700`: the PUT's median/p99, ms | 610/2,818, 65/234, 63/223 | 59/197, 72/238, 71/222 |
| limits met | no, no, no | yes, no, yes |
| core-seconds a GB | 37.8, 28.1, 28.2 | 26.2, 27.5, 27.3 |
| `bursts mix:9000`, which neither held | 256/459, 157/293, 120/352 | 102/256, 123/317, 129/293 |

**The moderate load pays for its median** with a seventh more CPU, and a p99 that is about 17 ms longer. Near the limit nothing is lost.

In single runs, letting deletes leave at once gave 32.8 ms, and so did thresholds that were 0.4 ms higher, against 33.8 between them. Neither was kept.

## Not measured

Closed loops on small sets, and calm separate machines. Where hosts took 14% of the median server's processors, servers that were 44% idle had a lateness of 2.2 ms under `live` and 3.8 under `mix`. **So nearly all had the longest batches,** and the rule gains nothing there.
A run with a quarter of both settings had a median PUT of 116 ms, against 131 for `ef3e5266`; the run with the defaults was lost. Counting lateness only while the loops are busy is the next thing to try, and needs new thresholds.
Thrift still follows the machine's pressure.
