# Rounds by what is in flight

**What holds now.** The leader begins a round when the last is confirmed, or has been out for 0.16 ms a voter. At most two are unconfirmed, and four uncommitted. Every round asks all followers. A server has up to six requests for a read index out.
Under many writes in a large set, rounds are also [2 ms apart, and up to 6 ms on full processors](#spacing-them-again). No timer's lateness has a part in that. The leader's loops are never thrifty.

## The problem

On separate machines that were 59% idle, a record's order took 37 ms and a GET 26, where 5 and 8 would do. [The interval between rounds](batching.md) followed how late the leader's timers were, and those machines' timers were late.

## Where the time went

[A patch](../patches/rounds-tried.patch) timed each step, and had a switch for each try below. In the simulator, 25 voters 1.9 ms apart took 2,000 deletes and 4,000 reads a second.
*Starved* servers all lose a tenth of their time in stalls of 5 to 25 ms, and three followers lose half. Each column is one run of 2 s, and its cells are means.

| ms, starved | timers 3 ms late, as on those machines | timers on time | no interval, and all are asked |
|---|---|---|---|
| **a record's order** | 22.9 | 12.1 | 10.9 |
| it waits at the leader for a round | 14.0 | 2.1 | 1.8 |
| the round that confirms it | 2.0 | 2.3 | 2.3 |
| its append and syncs | 3.1 | 3.4 | 3.3 |
| to the leader and back, and applying | 3.8 | 4.3 | 3.5 |
| **a read index** | 15.9 | 9.2 | 8.0 |
| it waits for its server's next request | 4.5 | 1.7 | 1.0 |
| that waits at the leader for a round | 4.5 | 0.7 | 0.5 |
| the round | 3.9 | 2.4 | 2.3 |
| entries that a quorum may have, and applying them | 0.0 | 0.8 | 0.9 |
| to the leader and back | 3.0 | 3.6 | 3.3 |

So with late timers, three fifths of either were the intervals. What is left is six hops for a record and four for a read.

## Each try, in the simulator

These are the same runs. One run's medians vary by about 0.5 ms.

| starved; each row adds to the one above, down to the choice | median delete; read, ms | frames a second |
|---|---|---|
| the interval, with late timers | 33.7; 14.5 | 20,000 |
| the interval, with timers on time | 11.6; 6.5 | 72,000 |
| no interval for writes | 11.4; 6.4 | 77,000 |
| nor for reads | 12.0; 7.0 | 73,000 |
| every round asks all followers | 10.9; 6.1 | 85,000 |
| **no gap between a server's requests** | 10.8; 5.6 | 87,000 |
| that, with only one round of writes unconfirmed | 11.5; 5.9 | 75,000 |
| with only one round of any kind | 10.8; 6.2 | 59,000 |
| with four unconfirmed, and eight uncommitted | 11.8; 6.0 | 133,000 |
| a second round only once two thirds as many requests wait | 11.5; 6.0 | 76,000 |
| a second round only once the first is about half over | 11.4; 6.2 | 74,000 |
| a further request only once two thirds as many reads wait | 12.1; 6.8 | 78,000 |

With reads alone, asking all took the median from 5.9 to 4.8 ms, and the frames from 30,000 to 54,000. A round that asks one spare follower waits whenever two have just stalled.
We had expected rounds to bunch, and spacing them by counts to pay. It did not.

## Each try, on real servers

Nine servers, 2 ms apart, had 12 processors of a busy machine, and took `live` at 150 to 200 MB/s on tmpfs. Their thrift was held at 1.2, which is about that of 25 servers at 400 MB/s.
The switches changed every 2 or 4 s within one cluster, so figures compare only within a row. Timers were on time.

| the switch | off | on |
|---|---|---|
| **the leader is not thrifty:** median PUT; GET, ms; the servers' cores | 30.0; 13.6; 5.0 | 26.5; 11.3; 5.1 |
| **no intervals, and all are asked** | 26.5; 11.3; 5.1 | 26.8; 11.5; 5.3 |
| only one round of writes unconfirmed: a record's wait for it, ms | 1.3 | 1.8 |
| four rounds unconfirmed, which needs longer stamps: a record's wait; a read's | 1.3; 1.0 | 0.6; 0.4 |
| **no gap between requests:** a read's wait for one | 1.6 | 1.0 |
| **six requests out, and not three** | 1.3 | 0.6 |
| **a follower's first echo of a round counts, and not its last:** a read's wait for commits and applying | 0.9 | 0.4 |
| **and a read index is no longer raised to serve as a commit's notice** | 0.4 | 0.3 |
| **all those in bold:** median PUT; GET; a record's order; cores | 33.4; 15.3; 18.2; 4.6 | 31.6; 11.9; 15.1; 4.7 |

- **More rounds made reads slower** at first, since each read then found an entry that was about to commit, and waited for it. An append's answer echoes the same round as the heartbeat before it, and had replaced what that said. Any echo that left after the round began will do. The model of a leader's later selves passes with that, and still finds its planted flaws.
- **The largest wait on one machine was thrift,** which we had not suspected. A loop with nothing to do slept for a millisecond, at every hop.

## What it costs

25 servers on those 12 processors, with no delay, took `mix` at 1,800 writes a second. That was four turns of 2 s each.

| | rounds of writes; all rounds, a second | cores |
|---|---|---|
| the interval | 112; 263 | 8.9 |
| **two unconfirmed, four uncommitted** | 473; 631 | 9.8 |
| one of writes unconfirmed | 313; 588 | 9.4 |
| one of any kind | 315; 318 | 9.6 |
| one uncommitted | 169; 679 | 9.5 |
| both of those | 160; 367 | 9.4 |

We projected 4% at 7,000 writes a second from that. But with the changes to packs and thrift, [a fifth more was measured](../runs/waiting-less.md), and the rounds were not timed alone there. We had expected rounds to slow down by themselves on full processors, but Raft's tasks are urgent, and they hardly do.

## Spacing them again

With no delay, rounds took whatever processor time was left: `mix` at 1,800 and at 3,000 writes a second both took over 13 of 16 cores, with 1,061 and 785 rounds a second.
[A second patch](../patches/rounds-spaced.patch) counts and times them, and has a switch for each try. 25 servers had 16 processors of a busy machine, on tmpfs, in a build without its profile.
The switches changed every 1 or 2 s within one cluster, three or four times each. So figures compare only within a table, and times vary by about a fifth.

| `live`, 250 MB/s, no delay | rounds; of writes, a second | the servers' cores | the leader's | a record's order; a read index, mean ms |
|---|---|---|---|---|
| two unconfirmed | 791; 414 | 12.7 | 1.21 | 13.6; 10.3 |
| one unconfirmed | 536; 364 | 12.5 | 1.15 | 12.4; 9.3 |
| 3 ms apart | 251; 224 | 12.1 | 0.99 | 14.9; 11.6 |
| **6 ms apart** | 150; 144 | 11.1 | 0.86 | 11.0; 8.6 |
| 10 ms apart | 93; 91 | 11.0 | 0.77 | 13.4; 10.6 |

So a round costs 2 to 3 ms of processor time, over all servers. At 6 ms, what requests lose to the gap they regain in shorter queues.

| `live`, 110 MB/s, 2 ms apart | rounds | cores | order; read index | a record's wait; its round; its append; the rest |
|---|---|---|---|---|
| two unconfirmed | 525 | 10.4 | 13.5; 8.6 | 1.2; 3.8; 4.2; 4.3 |
| **one unconfirmed** | 310 | 10.0 | 13.1; 8.8 | 1.8; 3.5; 3.9; 4.0 |
| a second once the first is half over | 433 | 11.1 | 14.6; 9.7 | 1.2; 4.1; 4.6; 4.7 |
| one of writes unconfirmed | 512 | 11.0 | 14.8; 9.6 | 1.7; 4.0; 4.4; 4.7 |

- **Fewer requests for a read index gained nothing.** We had taken them for half of the cost. One for each round heard, sent with its echo, made 5,000 of 5,800 a second, saved no processor time that we could measure, and cost a read 1 to 3 ms. So did waiting for more reads.
- **One uncommitted round** made a third of the syncs, and saved about 0.3 core. Reads then had rounds of their own, as many as before.
- **Under `mix`, packs eat the saving.** A quicker order leaves fewer batches in flight, so records rose from 1,740 to 2,370 a second, and 6 ms saved only 0.7 core.
- **The gap follows [how full the processors are](packs-in-flight.md#thrift),** and not how slow the rounds are. Starved machines have slow rounds while they are half idle, which was the mistake of the first interval.
  It needs 1,000 to 2,500 writes a second too, as thrift does. So a client that waits for each answer is not held up on a machine that others fill.
- **A second round may still begin after 4 ms,** so that voters which are far apart keep two in flight.

These are whole runs of `benchmarks/write-stages`, two of each build, in turn. At these rates the gap reaches its full length only under `mix`.

| before; after | the servers' cores | the leader's | median PUT, ms | median GET |
|---|---|---|---|---|
| `live`, 350 MB/s | 12.6, 13.2; 12.7, 12.4 | 1.26; 1.10 | 37, 38; 30, 29 | 9.7, 10.5; 8.6, 8.9 |
| `mix`, 3,000/s | 13.9, 13.8; 12.9, 13.1 | 1.52; 1.10 | 27, 34; 23, 23 | 8.7, 10.8; 9.3, 9.3 |
| `live`, 150 MB/s, 2 ms apart | 10.4, 10.4; 9.5, 9.4 | 1.07; 0.75 | 22.1, 23.8; 22.5, 22.7 | 9.0, 9.3; **9.9, 9.9** |
| the same, starved | 10.3, 9.9; 9.4, 9.7 | 0.96; 0.75 | 35.3, 37.1; 37.1, 37.1 | 12.2, 12.0; **13.1, 13.1** |

**Between racks a GET loses up to 1 ms,** for a tenth of all processor time and a quarter of the leader's. On separate machines the leader is the busiest, with 21,000 packets a second. This has not run there.
The starved runs' worst p99 was also longer, 155 and 161 ms against 114 and 117, though the p99 of all PUTs was the same.

In the simulator, `under_load_requests_wait_only_for_the_rounds_that_are_out` finds rounds 0.93 of a round's time apart, and 0.53 without the spacing, which fails it.
The rate of writes is judged at each ping, so the gap follows a burst up to half a second late.

## What stands in the way

- **The round before each append** is two of a record's six hops. So at 2 ms apart its trips need 6 ms, and not 4. Without it [a resumed leader forks the log](quorums.md#what-the-model-and-the-simulator-found). To commit in that round would change what elections compare. Not built.
- **A hop takes 1.5 to 2 ms where the network takes 1,** while bursts fill the processors. Applying, the log and the driver are a tenth of a follower's time, and most of that is for each write, not each round.
- **Followers could answer the proposer directly,** which saves one hop for 13 more messages for each proposer in a round. Not built.
