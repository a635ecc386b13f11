# One rule for batches

**What holds now.** [Packs](packs-in-flight.md) and [rounds](rounds-in-flight.md) follow what is in flight, and timers' lateness is no longer measured.

**The rule was this.** A gateway's wait for a fuller pack and the leader's round interval both follow how late that server's own timers are, without [the time that its host takes](#stolen-time-does-not-count). Up to 1.4 ms they are a tenth of `pack_wait_ms` and `round_interval_ms`, and from 2.2 ms all of them.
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

## Stolen time does not count

Where hosts took 14% of the median server's processors, servers that were 44% idle had a lateness of 2.2 ms under `live` and 3.8 under `mix`. So nearly all had the longest batches.
Later runs of one set show how much of that is theft. These are the means of the least and the most robbed third of its servers, from figures that were rounded to whole ms.

| `live`, MB/s | least robbed: % stolen, % busy, lateness | most robbed |
|---|---|---|
| 250 | 3, 35, 1.0 | 40, 27, 2.3 |
| 400 | 2, 37, 1.0 | 31, 30, 2.2 |
| 600 | 3, 43, 2.0 | 38, 27, 2.9 |

So theft adds about 1 ms to the worst third, and work alone reaches the longest batches at 600 MB/s.

- Counting lateness only while the loops are busy would still count what is stolen from them then. Not built.
- The kernel's count of stolen time moves in steps of 10 ms, and does not say how long each theft lasts. Not built.
- **A thread that only sleeps** is late by its wait in the run queue, which the kernel counts, and by what the host took. The second part is taken off the lateness. It was 0.09 to 0.14 ms on a calm host, from 400 MB/s to overload, so the first 0.1 ms is ignored and the thresholds stay.

To stand in for a host, a script stopped each of 25 servers for 16 ms, at random, for 14% of the time. The lateness was 2.2 ms, and the thread put 1.2 of that down to theft.
The two rules took turns, six bursts each, under `live` at 250 MB/s with servers 2 ms apart:

| | theft counts | it does not |
|---|---|---|
| median PUT, ms | 67 to 70 | 39 to 46 |
| its p99 | 123 to 132 | 81 to 113 |
| median GET | 22 to 24 | 14 to 17 |
| the servers' cores | 9 to 10 | 11 to 12 |

## What lengthens the tail at 400 MB/s

The worst class is the PUT of 4 MiB. It fills a pack by itself, so short batches give it nothing. [A patch](../patches/batching-factors.patch) set ten switches anew before each burst, by a Plackett-Burman design, so that each was on in half of 24 bursts.
Cells are what a switch adds: to the servers' cores; to the median PUT; and to the median and the 97th percentile of those of 4 MiB, in ms. The last is uncertain by about 3 ms in the first column, and 15 in the second.

| switch | 400 MB/s, 2 ms apart, three runs | 680 MB/s, one run |
|---|---|---|
| a pack every 15 ms, not 6; at 680 MB/s every 60, not 24 | -0.2; +3.5; -1, -3 | -0.7; +2.1; -4, -30 |
| a round every 5 ms, not 2; at 680 MB/s every 20, not 8 | -0.2; +0.6; 0, -2 | -0.8; +7.0; +5, -12 |
| a round of reads every 2 ms, not 0.8 | 0.0; -0.2; -1, -2 | |
| two rounds in flight, not four | -0.4; +0.8; +1, +4 | 0.0; -1.5; +1, +15 |
| a slack of 2 | +0.3; 0.0; +1, 0 | +0.7; +2.5; +2, +41 |
| late holders raise no level | +0.1; +0.3; 0, -1 | +0.2; +0.1; -2, -15 |
| the wait grows with the packs in flight | -0.1; +0.7; 0, -5 | |
| deletes leave at once | 0.0; -0.4; -2, -4 | +0.1; +1.3; +1, +22 |
| the most thrift | -1.4; +3.2; **+13, +21** | -0.8; +2.7; +10, +13 |
| **an upload yields after 1 MiB, not 256 KiB** | -0.2; 0.0; **-8, -6** | 0.0; 0.0; **-10, -11** |

We had blamed the short batches and the smaller slack, and neither moves that tail much. A large upload waits behind all other work after each of its turns, and thrift makes each such wait longer.
The longer turns were kept. They left the median GET as it was.

That build, with an older profile, then ran `write-stages --rate 400 --duration 12` in turn with `ef3e5266`. The host took about a processor during the first two runs of each.

| | `ef3e5266` | now |
|---|---|---|
| median PUT, ms | 51.2, 50.2, 48.1, 48.9, 44.3, 44.5 | 43.5, 36.4, 33.0, 31.0, 31.6, 32.3 |
| median GET | 17.8, 17.4, 16.8, 17.0, 15.7, 15.7 | 17.2, 15.0, 14.5, 13.7, 14.0, 14.1 |
| the worst class's p99 | 114, 104, 95, 96, 87, 87 | 181, 129, 97, 91, 91, 125 |
| the servers' cores | 16.2, 15.8, 15.9, 15.9, 15.0, 15.0 | 16.0, 15.9, 15.9, 15.5, 15.8, 16.0 |

**The CPU is about level, but the p99 is level in only three runs of six.** Our guess is thrift. It still follows the machine's pressure, which short batches raise, and its patience now goes to 10 ms where that of `ef3e5266` ended at 4.
The next thing to try is to allow more than 4 ms only as far as the batches have grown. That must be timed under `mix`, which gains most from the patience.

## Not measured

Closed loops on small sets, and calm separate machines. The rule for theft has not been timed under a real host's theft.
A kernel that keeps a container's throttled threads out of the run queue would have that wait count as theft too.
