# Fewer threads and wake-ups while processors are scarce

**What holds now.** A *thrifty* server calls a further thread only when a job has waited 4 ms, or [up to 10 while processors are scarce](cost-in-the-bursts.md#each-switch-by-itself), and with nothing to do it looks at its sockets once a millisecond. Thrift grows with the machine's
[CPU pressure](beat.md#following-the-load), the size of the set and the rate of writes, and ends for a server that needs two cores, or [on a machine that is half idle](packs-in-flight.md#thrift). At any load, disk work that only computes stays on the loop for up to 2 ms.

## The problem

[The event loops](event-loops.md) saved a quarter of the CPU at a light load, a fourteenth under `live` at 500 MB/s, and nothing under `mix` at 6,000 writes a second.

We first blamed versions, quotas, tags and levels. But side by side, both without huge pages, `da1dde4c` took 3.68 cores under `live` where `ddca9a68` took 3.61, and 2.70 under `mix` against 2.58. Those are single pairs, and no function of those features shows in the profile.

The cause was the loops' own rule. At those rates each server works for 85% of the time, at least in the bursts, and so called a thread for any job that had waited 30 µs. Applying a round took over 0.3 ms, and so went to another thread and back.
Those threads made most of the pressure, too: it was 0.62 under `mix`, and is 0.11 without them.

## Options

25 servers on an idle machine of 32 cores, on tmpfs, in turn, all with [warm blocks](warm-blocks.md). Each cell has the servers' cores, and then the median GET and PUT in ms.
*Calm* is a patience of 4 ms, disk work of up to 2 ms on the loop, and fewer looks by the watchdog and at the sockets. A *pulse* is the least time between two looks of a loop that has nothing to do.

| | `live`, 500 MB/s, twice | `live`, 850 | `mix`, 6,000/s, twice | `mix`, 11,000/s: % stored |
|---|---|---|---|---|
| as it was | 19.2; 13, 36 and 18.4; 12, 33 | 27.2; 71, 176 | 24.3; 16, 34 and 24.3; 15, 33 | 88 |
| calm | 18.9; 11, 35 and 17.8; 10, 29 | 23.9; 52, 147 | 22.2; 11, 28 and 22.4; 11, 28 | 93 |
| **and a pulse of 1 ms** | 17.5; 12, 36 and 16.5; 11, 33 | 22.3; 40, 126 | 21.1; 14, 33 and 21.2; 14, 33 | 93 |
| a pulse of 2.5 ms | 15.4; 18, 46 and 14.8; 18, 45 | 22.7; 64, 168 | 19.3; 20, 42 and 18.9; 19, 41 | 90 |

The parts of calm, with 25 servers at 150 MB/s on eight cores of a crowded machine, in turn:

| | cores |
|---|---|
| as it was | 6.8, 6.4 |
| a patience of 4 ms | 6.0, and one run that collapsed with half of its time in the kernel |
| disk work of up to 2 ms on the loop | 6.8, 6.6 |
| a look at the sockets every 2 ms while there are jobs | 6.9, 6.7 |
| all of those, and the watchdog every 16 ms | 5.8, 5.6 |

## When to be thrifty

- **Pressure alone is not enough.** Beside other work of a lower priority, closed loops on three servers lost 2 to 35% of their rate. Hence the size of the set. On an idle machine they lost nothing.
- **Reads alone get no thrift,** since a read is six hops and little else. Nor does a server that needs several cores, such as the leader of many sets. Both are arguments, and were not measured.
- **A real disk's sync must stay off the loop.** So each run's CPU time is compared with its length, and only work that seldom waits gets the 2 ms.

Single runs on the idle machine then compared thresholds of the pressure. Cells are as above.

| | `live`, 150 MB/s | 400, 2 ms apart | 500 | 750, with the PUT's p99 | `mix`, 6,000/s | 10,000/s |
|---|---|---|---|---|---|---|
| no thrift | 9.4; 3, 10 | 16.9; 14, 43 | 17.9; 11, 31 | 23.8; 23, 78, 272 | 24.0; 14, 33 | 27.6; 257, 330 |
| thrift from 0.2 to 0.3 | 9.5; 3, 10 | 15.9; 13, 40 | 17.2; 10, 29 | 20.6; 22, 69, 239 | 21.9; 12, 30 | 26.2; 88, 161 |
| from 0.1 to 0.2 | 8.5; 4, 13 | 15.0; 15, 38 | 17.1; 11, 32 | 20.3; 22, 64, 253 | 21.7; 12, 30 | 26.2; 113, 187 |
| and 1.5 times as much | 8.6; 4, 13 | 14.4; 16, 40 | 17.0; 11, 33 | 20.0; 22, 66, 248 | 21.8; 13, 33 | 25.8; 61, 132 |
| or longer batches from 0.1 to 0.25 | 8.1; 5, 13 | 14.0; 18, 49 | 15.5; 11, 32 | 19.5; 22, 65, 210 | 19.6; 13, 36 | 26.1; 82, 150 |

Thrift lowers the pressure, batches then shrink, and those spend the saving. The last row prevents that, but slows a light load.
So what ships is thrift from 0.1 to 0.2, only from 1,000 writes a second, and with full thrift counting as 0.6 of the scarcity that lengthens batches. **That combination lies between the rows, and was not itself timed there.**
On eight nearly full cores, under `mix` at 1,300/s and twice in turn, it took 6.7 and 6.8 cores where `da1dde4c` took 7.1, and the median PUT fell from 51 to 36 ms.

## Faults while thrifty

25 servers on six cores took `order` at 3,500/s and a trickle of puts, and their loops were seen to rest. The leader was killed, was paused, and twice had its syncs hang for 8 s.
No put was lost, and acknowledgements never stopped for more than 0.8 s. So it was with five servers of one thread each, built to be always thrifty. That build also passed 13 of the suite's tests of hung drives, failovers and partitions.

Reading found one lost wake-up. While the watchdog stood in, it counted as a loop that would come back for the jobs that it queued. They could wait for the next message, or its own next look. It now wakes a loop as any other thread does.

## What limits the rate

At 850 MB/s no server averages a whole core, the leader included, and seven cores are idle. But `live` comes in bursts of 1.75 times its mean, which by arithmetic need more than all 32. So the rate follows the cost of a byte, and that profile is flat.

## Not adopted

- Reno in place of BBR saved 1.5 and 3.5% on loopback. That remains the operator's choice.
- Link-time optimization [saves 2 to 3%](../runs/main-job.md#the-allocator), but the suite's servers wait for the release build. We did not time that wait.
- In `mix` at 1,500/s, reads of values that have left their gateway's memory, or are the leader's, seem to make a third of the requests to peers. Keeping values for longer was not tried.
