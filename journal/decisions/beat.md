# One beat for writes and reads

**What holds now.** [The interval is gone,](rounds-in-flight.md) and every round asks all followers. Until then, after a round of Raft with eight writes or more, the leader waits for a *round interval* before it begins the
next. Reads [no longer wait for those rounds](read-rounds.md). The interval is 5 ms while the leader's machine has idle CPU, and grows to 20 ms as
tasks come to wait for it. A round that already has 200 writes does not wait. This entry calls the interval the *beat*. Its first
section explains the rule. The others describe a fixed interval, and their runs still had [packers](packers.md).

## Following the load

A fixed 20 ms was chosen with 25 servers on one machine. With one server on each machine, a voter has most of its processors idle, and the
beat is only a delay: a read waits for nearly two beats. No one number suits both, so the leader must tell the two cases apart.

| what the beat could follow | why, or why not |
|---|---|
| how long rounds take | Slow links and disks lengthen a round too, and there a longer beat saves nothing that is scarce. Not built. |
| the process's own CPU time | It is under one core in both cases. It cannot show that 24 other servers want the same processors. Not built. |
| **the machine's CPU pressure** | Linux counts the time in which some task is ready to run and has no processor (`/proc/pressure/cpu`). That is the scarcity itself, whoever causes it. |

Each server reads the count when it pings, and averages it over 2 s (`env/src/cpu_pressure.rs`). Up to a pressure of 0.2 the beat is a quarter of
`beat_ms`, and from 0.4 it is all of it. A gateway's [wait for a fuller pack](packers.md#winning-back-the-processor-time) follows the same rule.
Only the leader's machine counts, and a kernel that does not report pressure gets the short beat.

The two thresholds come from 25 servers on one idle 32-core machine ([every run](../../benchmarks/results/batching-one-machine.txt)). We had
guessed that a light load would show no pressure. But 100 writes a second gave 0.16, probably because each write wakes 25 servers at once. `live` at
200 MB/s gave 0.15 to 0.30. Near their limits, `live` gave 0.40 to 0.56 and `mix-64k` 0.61 to 0.77.

| one run each, on tmpfs | `live` at 550 MB/s: CPU-seconds a GB | get p50, ms | worst p99, ms | 7,500 writes/s of `mix-64k`: CPU-seconds a GB |
|---|---|---|---|---|
| fixed at 5 ms | 43.5 | 16 | 199 | 54.2 |
| fixed at 20 ms | 37.2 | 42 | 222 | |
| **following the pressure** | 36.9 | 42 | 178 | 52.6 |
| up to 40 ms, with the longer wait for packs | 33.0 | 71 | 152 | 50.8 |

So under pressure the rule saves what the fixed 20 ms saved, about 15% of `live`'s CPU. A beat of 40 ms took a further 7% off (35.4 to 33.0) and
nothing off the mix, and it added 30 ms to the median read, so we left it.

The number of writes at which a round stops waiting is no longer a setting. The only trial of another value [changed nothing](order-rate.md).

## The problem

Under `live` at 400 MB/s the leader ran two kinds of round, one for proposals and one for reads, each as often as
[its rest](rounds-and-syncs.md#rests) allowed. Every round was a message to and from all 24 followers. A rest lasted at most 7.5 ms for
proposals and 3 ms for reads, and it ended as soon as 13 requests waited, so it gave way just when the load was high. The median read
took 6 ms against a limit of 250 ms at p99, so there was time to spend.

## What we built

- **A beat** (`consensus/src/voter/driver/spacing.rs`). After a round with eight writes or more, the next round begins no sooner than 20 ms later, and
  reads wait for it too. With many reads and few writes the period is 2 ms. After any other round, or once 200 writes wait, the next begins at once.
- **Appends confirm reads** (`core/src/voting/confirmation.rs`). Every append and heartbeat carries the number of the leader's latest round of
  reads, and the answers echo it. This replaces the library's read index, which can only send a heartbeat to everyone.
- **A round of reads alone asks 14 followers,** the quickest of the last round. If it is still unconfirmed after 20 to 40 ms, all are asked.
  That also covers an append whose answers wait for stuck disks.
- **A read index doubles as a commit notice,** for a server that is due both. Watermarks, which nobody waits for, no longer start a round
  before the next tick.

The simulator draws the period, the threshold and the number of spares, and catches a leader that trusts the previous round's echoes
(`TrustOldEchoes`).

## The length of the beat

25 servers on a quiet 32-core AMD EPYC VM, data on tmpfs, `live` at 400 MB/s for 4 s. All rows have packers. Three turns; the first
run with rests was also the machine's first.

| | CPU-seconds a GB | messages a write | syncs a write | get p50, ms | put p99, ms |
|---|---|---|---|---|---|
| rests | 67.7 / 48.4 / 44.2 | 113 / 113 / 105 | 13 / 22 / 25 | 27 / 7 / 6 | 627 / 159 / 127 |
| 6 ms | 44.7 / 42.7 / 43.3 | 109 / 100 / 104 | 27 / 25 / 27 | 9 / 9 / 9 | 192 / 136 / 108 |
| 12 ms | 35.8 / 36.5 / 36.4 | 74 / 71 / 77 | 18 / 17 / 18 | 22 / 22 / 22 | 80 / 107 / 133 |
| 19 ms | 33.0 / 33.7 / 31.9 | 58 / 58 / 57 | 13 / 13 / 13 | 36 / 36 / 36 | 100 / 108 / 78 |

We chose 20 ms. The price is the median: a read waits for its server's previous request and then for a round, nearly two beats in all.
A few dozen clients that wait for each answer pay that in throughput, so `beat_ms` can be lowered.

Our first version also capped larger closed loops. On the quiet machine, 512 writers of 64 KiB got 13,288 / 13,272 / 13,515 writes/s, against
14,810 / 17,025 / 18,545 with no beat. So a round with 200 writes no longer waits. On a shared machine that gave 12,952 / 14,869 / 14,340
against 10,883 / 12,769 without it. All other figures here are from before that change.

**The beat does not raise the peak.** The 64 KiB mix at 9,000 writes/s saturated that machine, and then rounds are slow and full by
themselves. It served 5,939 / 7,231 / 7,867 writes/s with rests, and 8,014 / 7,168 / 8,123 with a beat of 12 ms.

The remaining figures are from a shared 32-core machine, at load averages of 50 to 250, unless it says otherwise.
Counts are steady there and times are not. With a beat of 12 ms, `live` had a put p99 of 254 / 307 / 311 ms there, with rests
330 / 272 / 266, and with neither 253 / 171 / 169, so on a starved machine the beat may cost some of the tail.

| 8,000 reads/s, no writes | messages a read | CPU-seconds a GB | p50, ms |
|---|---|---|---|
| rests | 7.2 | 9.3 | 2.6 |
| no beat | 14.7 | 12.4 | 1.4 |
| a beat of 2 ms, asking all 24 | 6.2 / 6.3 | 10.0 / 10.2 | 3.6 / 3.9 |
| **a beat of 2 ms, asking 14** | 5.4 / 5.4 | 8.5 / 9.5 | 3.4 / 3.9 |

With `--delay 2` and 100 requests a second, the median write took 8.8 / 8.3 ms and the median read 5.3 / 5.4 ms (5.3 with rests).

We killed the leader, or paused it for 3 s, under `live` at 500 MB/s. No request failed.

| slowest write, s | killed | paused |
|---|---|---|
| a beat of 12 ms | 0.31 | 1.12 |
| a beat of 20 ms | 0.46 | 1.65 |

## A read index against a quorum read

[The first quorum read](read-path.md#through-the-leader-or-a-quorum-read) was unsafe, so we built a safe one (the commit `fee2ed5`). The reader asks the leader for its commit index and configuration, and at the
same time asks 13 other voters for their terms. If a majority of that configuration has no later term, no later leader was elected before the
read began. It never waits for an uncommitted entry. An old disk cannot understate a term, since a restarted voter answers only after it has
learned its peers' terms. In any doubt the reader falls back on the read index. Under load each server asked at most once a beat.

| | read index | quorum read |
|---|---|---|
| `--delay 2`, 100 reads/s: p50, ms | 5.3 | 3.3 |
| 8,000 reads/s: messages a read; CPU-seconds a GB | 5.4; 9.5 | 24.9; 16.5 |
| `live`, a beat of 12 ms: messages a write; get p50, ms | 108; 25 | 166; 15 |
| the mix at 9,000 writes/s: messages a write; writes/s served | 19.4; 7,926 | 22.7; 7,181 |

Each is one run. The quorum read saves a round trip, but every server pays for a majority of its own where a read index shares one.
Latency has room and processors do not, so the read index stays.

## Joining on the way to the leader

Both trials are from the quiet machine, with a beat of 20 ms. In each, the first run of the upper row fell in the noisiest turn.

| `live` at 400 MB/s | CPU-seconds a GB | messages a write |
|---|---|---|
| a voter sends its proposals, and its subscribers', every 10 ms | 67.5 / 34.8 / 33.1 | 113 / 62 / 63 |
| **it sends each at once** | 34.9 / 32.8 / 31.6 | 63 / 63 / 62 |

A server has too few proposals for joining to matter. On the shared machine it had looked like a gain of a fifth in three runs of five,
and we nearly believed it. One run on ten sets there showed no fewer messages either (55.5 against 55.3).

| ten sets, the mix at 3,000 writes/s | CPU-seconds a GB | messages a write | get p50, ms | get p99, ms |
|---|---|---|---|---|
| a subscriber has three messages of lookups in flight | 132 / 133 / 105 | 39 / 47 / 37 | 52 / 48 / 40 | 508 / 205 / 68 |
| **it has one** | 109 / 112 / 98 | 34 / 37 / 34 | 63 / 64 / 62 | 94 / 104 / 90 |

One in flight was cheaper in every turn, though the ranges overlap, and it is less code. It costs a subscriber's reads one more beat.

## Applying

We profiled six followers, with call graphs. On one set, applying took 4% of a server's CPU under `live` and 7% under the mix. Within that 7%,
looking up the old value was 1.8%, the ledger 0.7%, the memtable 0.4%, and sessions, with each forwarded write's origin, 0.4%. The driver, with
the check of histories, took 1% or less. Waking threads and putting them to sleep took 2 to 6%, for the share store as well as for Raft.
None of these could repay a new mechanism, so the driver, the writer and the applier are as they were.

On ten sets the voters apply for 250 servers, and applying was 33% of their CPU, with flushes and compaction 8% more. Two parts grew with
the number of servers:

- Watermarks took 7.3%. Each one had all 25 servers' watermarks searched again for every run of packs. It is now one sweep.
- Copying sessions for readers took 2.5%. A session's outcomes are now a sorted vector, and a release that adds nothing returns at once.

In one profile afterwards, watermarks took 1.1% and sessions 2.1%, so only the first is a clear gain. Applying as a whole took 23%.

We did not drop Raft's periodic heartbeats under load. By calculation they are 480 messages a second, 1% of those of `live`, and they keep a
leader in office, and so reads alive, while a majority's disks are stuck.
