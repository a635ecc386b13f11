# Clients that try to exhaust a server

**What holds now.** Every limit that a client can occupy is shared among credentials, then between a key's own requests and all its presigned URLs, then among
those URLs, and then among addresses. One semaphore (`api/src/fair`) does that for the front end's memory, the memory for writes and reads, and
the bytes in flight. It serves waiters in turn, and where a client decides how long it keeps its bytes, it also keeps room for the next principal.
Connections and slow requests are evicted from the client that has the most. [The manual](../../docs/sharing.md) has the limits.
The sections below are in the order in which we learned this.

## The problem

Values had budgets, but nothing else did, and the limits that existed were first come, first served. Outside testing
showed that a presigned URL, or no credential at all, was enough to take gigabytes of a server's memory, to stop it,
or to keep everybody else out. We wrote each attack as a test (`tests/cluster/exhaustion`), and all failed.

## The options

We built and measured only the last.

| option | why not |
|---|---|
| A fixed limit, with `SlowDown` beyond it | Held bodies had this. It bounds memory, but four forged requests then refuse everybody. |
| A fixed quota for each credential or address | The usual cluster has one key and perhaps one proxy, so a quota that protects others wastes most of the server. |
| A least rate for bodies and answers | Live encoders and viewers are slow by nature, and an attacker stays just above the rate. |
| Evict the oldest, whoever has it | An attacker that reconnects always has the newest, so honest slow clients would go first. |
| Stream listings as they are read | It would hold an index snapshot for as long as the client likes, and does nothing for bodies. |
| **A fixed limit, with turns, and eviction from the client that has the most** | |

This is longest-queue drop with round robin, as in a router. It costs nothing until a limit is reached, and needs no
tuning. One ordering (`s3/src/transport/eviction.rs`) serves connections and all four pools of memory.

- **A presigned URL is a client of its own.** The application that signed it usually writes with the same key, and
  must not pay for whoever it gave the URL to.
- **Only waiting for a client can get a request evicted,** and only from half of a pool. Otherwise a crowd of honest
  listings would cut each other off.
- **An operation reserves its worst case before it runs,** which is 8 MiB for a full listing, so 16 of those run at once. The
  same reservation bounds the bulk deletes and changes of configuration that one gateway has in Raft.
- **Eviction alone does not stop slow uploads,** by our reckoning: the attacker comes back, and has its memory for
  another second. So a client that has much was also limited in the uploads that it may begin. Thresholds have since replaced that throttle.
- **Configuration is checked against a current catalog before it is proposed,** by the function that the state machine
  uses. A check of the request's size alone would let through what is too large only together with other settings.

A plain GET or PUT gains a hash of its credential's id, a lock that only its connection takes, and a reading of the
clock for each system call. We have not measured that.

## What we measured

Three servers on a busy 32-core machine, one run each, with the attack on one server. "Before" is `cc99681`.

| attack | before | after |
|---|---|---|
| 500 unfinished XML bodies of 4 MiB: growth of peak memory | 3,681 MiB | 241 MiB |
| 300 unread listings of 1,000 long keys: the same | 2,739 MiB | 196 MiB |
| 300 followers that do not read: the same | 2,249 MiB | 211 MiB |
| 64 clients repeat a lifecycle rule of 900 KB: honest PUTs in 8 s, and the slowest | 3, 3.4 s | 31, 0.33 s |
| the same with 4 MB | none, 503 after 8 s | 17, 0.38 s |
| ten malformed bodies of 4 MB: growth of the log | 160 MB | under 4 KiB |
| one preflight of 15,000 names against 30,000 patterns: CPU | 2,690 ms | the rules and the preflight are refused |
| the largest that is allowed, 64 names against 1,990 patterns | 1.0 ms | 0.7 ms |
| 2,000 slow uploads of 60 KB that reconnect | never 15 s without a refused PUT, in 120 s | 60 of 60 PUTs |
| four forged bodies of 64 MiB, and an honest one of 20 MiB | 503 | 200 |
| 1,500 idle connections to both ports, with 512 open files | the server stopped | 20 of 20 PUTs and GETs |

Peak memory grows by more than the pool's 128 MiB. Each connection's buffers are outside it, as is what the allocator keeps.

## Uploads that are declared and never sent

All of that left a cheaper attack. A client declares 4 MiB, sends one byte, and hangs up before it counts as slow. Each such
upload had 256 KiB of the memory for writes, and counted as 4 MiB of backlog for 250 ms. Now an upload that has not sent
256 KiB after 25 ms gives back what it reserved ahead, if memory is scarce. Declared sizes count as backlog only while the
server has had real work in the last half second. We have not benchmarked overload since these changes.

Our first version admitted more of these uploads, and peak memory grew by 2,021 MiB. Each had a buffer of its declared
size, and we had assumed that untouched memory costs nothing; we put the cost down to huge pages. Shrinking buffers only when memory
was scarce still failed the test, at 526 MiB. They are now shrunk in any case.

| each connection is renewed every 0.9 s | before | after |
|---|---|---|
| 450 connections, evenly spread | never 15 s without a refused PUT, in 120 s | 60 of 60 PUTs; peak memory grew by 101 MiB |
| 1,000 connections, all at once | 18 of 23 PUTs refused | 7 of 80 refused; peak memory grew by 593 MiB |

In the first row, "before" is the code with the limits above.

## Stalled uploads and presigned URLs

Outside testing of `80c4248` found three more attacks: two URLs got 96% of their key's PUTs refused, one URL held another key's 6 MB PUT for
20 s, and viewers got their key's encoders disconnected. There were two causes. Each URL counted as the equal of all the key's own requests. And
the service did not know who was asking, so its memory, its limiters and the bulk queue were first come, first served. The second cause allowed
cheaper attacks too: an upload that declares 4 MiB and sends 300 KiB has a permit for all of it for 275 ms, and the memory for a second.

We built and measured only the last option.

| option | why not |
|---|---|
| Mend the throttle's grouping | It counts only uploads that are known to be slow, which takes a second. An attacker that reconnects is never counted. |
| Turns alone | The honest request is next, but still waits until a stalled upload gives up its permit. That takes 275 ms, and a write is shed after 250 ms, or 25 ms under overload. |
| A fair gate in the front end, before the service | It hides the length of the bulk queue from the pacer, which needs it so that imports do not time out. |
| Take permits and memory back as soon as a socket is silent | Honest uploads on a congested link would lose theirs too, and all would wait for each other with half a value each. |
| **Turns, and a dynamic threshold for each party** | |

A party may take more only while it has less than some multiple of what is free, as a port may in a switch's shared buffer. We chose the multiples so that a
party that is alone meets the limits that there were before: 58% of the memory for bulk writes, 67% for new uploads, and the limiter's own limit.
One limit is new, since its uploads stop growing at 85%. The throttle is gone, as is the front end's own queue.

Idle connections go first only within a party. Otherwise stalled requests could displace every other key's idle connections. A connection that has yet to
send its first request is not idle, or new clients would go before all others.

Three servers on a busy 32-core machine, with the attack on one server and default settings unless stated. Each row is one run of a test in
`tests/cluster/exhaustion/fairness.rs`, which ends at the first refusal. "After" is the slowest of 40 honest rounds, in a build with debug assertions; none was refused.

| attack | an honest round | `80c4248` | after |
|---|---|---|---|
| 450 stalled uploads of 60 KB to 2 URLs | 500 KiB by the key, then by a third URL | `SlowDown` | 49 ms |
| 1,000 stalled uploads of 8 MiB to 1 URL | 6 MB by another key, then by another URL | no answer in 30 s | 105 ms |
| 1,000 stalled parts, each to its own URL | 6 MB by the key, then a copy | no answer in 30 s | 160 ms |
| 200 uploads of 4 MiB that stall at 300 KiB, renewed every 0.9 s, to 2 URLs | 2 MiB by the key, then by a third URL | `SlowDown` | 71 ms |
| the same by a token and a key | 2 MiB by another key | `SlowDown` | 47 ms |
| 1,800 queued bulk uploads from each of two keys, with 32 MiB of memory | 6 MB by a third key | `SlowDown` | 400 ms |
| 2,000 unread downloads from 1,000 URLs, renewed every 2.7 s | a PUT and 8 GETs by the key | a GET was refused | 483 ms |
| 500 unread listings and follows, each from its own URL, renewed as often | 6 listings by the key | `SlowDown` | 1.2 s |
| 1,000 viewers' URLs, with room for 512 connections | the key's 50 idle encoders write again | disconnected | all stayed |
| 600 idle connections of a key, with the same room | its one upload finishes | disconnected | it finished |

Taking bytes from the semaphore and giving them back costs 53 to 128 ns without contention. A small PUT does that about six times.
Release builds on three servers, on tmpfs and a very busy machine, showed no difference beyond the noise. These are three alternating runs of 4 s each,
and none had a `SlowDown`.

| workload | figure | `80c4248` | after |
|---|---|---|---|
| `mix-64k --rate 1000` | user CPU-seconds per GB | 19.8, 17.4, 17.2 | 16.3, 16.7, 18.6 |
| `put-4m` | the same | 3.4, 3.6, 3.6 | 3.5, 3.3, 3.5 |
| | MB/s | 714, 612, 592 | 576, 615, 641 |
| `put-1m --concurrency 768` | user CPU-seconds per GB | 3.8, 3.7, 3.7 | 3.5, 3.5, 3.7 |
| | MB/s | 656, 705, 691 | 733, 739, 505 |

We first thought that thresholds on memory were enough for bulk writes. But an upload that is queued keeps up to 18 KiB for 25 s, and cannot be evicted as slow. Two keys
in succession each took 85% of what was left, and a third key's PUT took 21 s. Queued bulk writes may now have a third of the memory between them.

## What is left

- A burst of hundreds of new uploads still got others refused for a moment, as the last row shows. That was [mended later](admission.md).
- There is no rate limit.
- Many hostile URLs of one key cannot be told from as many users, so the key's other URLs then only take turns with them. Eight hostile
  URLs got no other refused. By our reckoning twelve can, since twelve packs fill the limiter.
- By our reckoning, two hostile parties in succession can still take nearly all the memory for writes, for the second that it takes to find their uploads slow.
- Under real overload from many credentials, the bytes in flight can reach 1.5 times the limit, and latency should rise with them. We have not measured that.
- A reader of the log who may see little of it has the server scan all of it, a page at a time, in one request.
- The index keeps every table open, so a voter with more than about 5,000 tables needs a limit on open files above 24,576.
- The kernel's socket buffers are still outside every budget.

The steps of this mechanism are in [the design](../../docs/design/client-limits.md#all-the-limits).
