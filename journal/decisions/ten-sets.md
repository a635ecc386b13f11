# What ten sets cost beyond one

**What holds now.** The changes in this entry are all in the code. Connections between sets stay open for ten idle minutes,
servers outside the first set ping less often, and a subscriber asks a second voter when its relay is late, and leaves a relay
that applies slowly. The aim was missed: on one machine, ten sets hold about 43% of what one set does.
[Scaling](../../docs/scaling.md) has the runs on separate machines.

## The problem

On one machine, ten sets had a p99 of 1.5 s at 3,000 writes of 64 KiB a second with their reads, where one set held 6,000. The aim
was for ten sets to hold 80% of what one holds. **We have not reached that.**

All figures are from a shared 32-core machine with the data on tmpfs. Other programs took 8 to 14 of its cores throughout, so the
absolute rates are too low and the tails are noisy. The command is `BENCH_UP_ARGS="--sets 10" benchmarks/bench mix-64k`, for 4 to 6 s.

## Connections between sets

Every server soon reads from every other, which takes 28,000 connections. Public-key arithmetic was 12% of the servers' time, because our
certificate library makes P-384 keys by default. The cluster's keys are now P-256, which is as strong as the AES-128 and X25519
that a connection uses. A connection is closed after ten idle minutes and not after 15 s, and a server keeps 1,024 contacts and not 256,
so that a cluster of 1,000 neither repeats handshakes nor takes a detour. We have not run those two changes on 1,000 servers.

The alternative is to use only connections that exist anyway: a server asks its counterpart in the value's set, which gathers the fragments
(`foreign_contacts = 0`). It moves every byte twice, and lost.

| 2,000 writes a second, alternating runs | get p50, ms | get p99, ms |
|---|---|---|
| before | 2,916 / 1,892 | 3,752 / 2,556 |
| with P-256, fewer pings, and [the new read path](read-path.md#a-value-that-is-read-once) | 22 / 22 | 383 / 498 |
| the same, through counterparts | 1,712 / 1,983 | 2,507 / 3,293 |

## Idle servers

Only voters need frequent pings, because those decide whom a restarted voter waits for. Any other server now pings a quarter of its set in each
interval, and the whole set at once if it has news. The price is that a paused one is taken to be down after 1 to 1.75 s in place of 1 s at most.
A killed one is still noticed at once. Periodic tasks also wait for the same ticks of the clock now, so they wake their process together.

| 250 idle servers, alternating runs | cores | context switches a second |
|---|---|---|
| before | 2.96 / 2.88 / 2.97 | 48,949 / 48,551 / 48,812 |
| fewer pings | 1.87 / 1.78 / 1.83 | 32,447 / 31,986 / 32,372 |
| and common ticks, on a slightly later base | 1.58 / 1.59 / 1.65 | 20,825 / 23,186 / 23,600 |

## A relay that is starved

A subscriber waited 500 ms before it doubted its relay. It now also asks a second voter after 50 ms, or after four times the usual wait if that
is longer. We paused one of five voters for 300 ms in every second, and sent 500 reads a second to a second set. Their p99 was 313 / 522 / 285 ms
before, and 179 / 83 / 87 ms after.

## A relay that applies slowly

Subscribers now leave a relay that falls behind most voters. On [25 small machines](order-rate.md) one starved voter fell seconds behind in applying, and its
nine subscribers stayed with it. They set the p99 of the whole cluster at 2.5 s, while most requests took 50 to 200 ms. The relay answered every probe, it called itself
busy only once it was five seconds behind, and a subscriber's patience grew with its usual wait. In the simulator, subscribers stayed for the whole minute of a test
with a relay whose every round of applying took 1.5 s.

| option | verdict |
|---|---|
| A subscriber leaves when its requests are slow | It cannot tell a slow relay from a slow cluster, and [this has failed before](sets.md#what-failed). |
| A relay is busy when its own queue of entries is old | Under overload all are busy but a few, which would get every subscriber. It also misses entries that have not arrived. |
| A relay is busy when it is behind most voters | Chosen. At least half of the voters always pass. |

Each ping says how far its sender has applied. Before a relay answers a probe or a request for news, it waits up to 100 ms to reach the median of its peers, and otherwise says
that it is busy. The subscriber probes it once more, and then probes four voters that depend on its set, so the subscribers of one relay spread out. In ten simulated runs the last of
three subscribers had left after 390 to 630 ms. A voter may keep up only while it has no subscribers, so the wait before a return doubles at each relapse, from 10 to 160 s. That cut
the returns in the first minute from five to one or two. With every voter slowed by 200 ms, no subscriber changed its relay in 20 s.
We have not repeated the run on the small machines.
Tests: `subscribers_soon_leave_a_relay_that_applies_slowly_and_spread_out_and_stay_away`, `subscribers_return_ever_less_often_to_a_relay_that_is_slow_whenever_it_is_used`.

## Huge pages

The allocator asks for huge pages, so a server with little to do still touches about 90 MiB. On one machine, 250 servers zero all of that in
the first seconds of load. At 2,500 writes a second with strain switched off, the get p99 was 3,473 / 852 ms with huge pages and 62 / 217 ms without.
`cluster up` now gives them to only the first fifty servers, which took the cluster's memory from 22.4 to 13.7 GiB in one pair of runs.

We first believed that memory had not fallen, since `benchmarks/bench` showed 127 MiB a server either way. That figure is `ru_maxrss`, which a process
inherits from its parent, so it is never less than the size of `cluster up` itself.

## Strain

Most runs slowed down in their sixth second, and the profile showed repairs beginning then. The first burst strains some servers of each set, and they all
come back 4 s later. At 2,500 writes a second, the get p99 of seconds six to eight was 234, 901 and 884 ms in one run with strain. In two runs without
it, it was 33, 86 and 74 ms, and 49, 105 and 155 ms.

## Where it stands

With all of this and Raft's beat, ten sets had a get p99 of 88 ms in one run at 3,000 writes a second, and 322 ms in another. At 4,500 they kept
up, but did not clear the backlog of their start. There they took 77 CPU-seconds a GB, and one set at 9,000 took 33. On a machine whose processors are the
limit, that ratio means about 43%.

The profile at 3,800 writes a second, from before Raft's beat, is flat:

| part of the servers' time | |
|---|---|
| connections between servers | 18% |
| samples whose stack was cut short | 14% |
| applying records and keeping the index, on the voters | 15% |
| the S3 front end and the request's own task | 14% |
| sleeping and waking | 14% |
| coding and storing shares | 8% |
| scrubbing 250 disks | 2% |

A server gets 70 requests a second, so almost nothing is batched, and nearly every message wakes a process whose memory is no longer in the processor's
cache. That is a cost of running 250 processes on 32 cores, and we expect it to be smaller on separate machines.

## Not built

- **The relay has the bytes sent.** It would forward its answer to the gateway, which sends answer and bytes together. That is three messages for a read
  in place of four, and we estimate it at 3% of the processors' time. But every voter would need a connection to every server, and a reader could not hedge,
  since it would not know whom it is waiting for.
- **A subscriber that fetches on its relay's guess.** It hides one round trip and adds a message, and here messages are the limit.
