# Shedding load

**What holds now.** The mechanism that this entry builds is gone, though the delay of `SlowDown` answers that it calls the
*brake* [has come back](#quick-refusals-and-the-brake-again). [Admission control](admission.md) replaced it with one limit on a gateway's bytes in flight. What remains is its target
of 250 ms, and the lesson that all waits together must stay below a client's timeout.

## The problem

25 servers on one busy 32-core machine and one disk, offered 16,000 to 20,000 writes a second of
64 KiB. Clients gave up at `SlowDown`, and tried another server after a second of silence. Goodput
began near 12,000 a second, and within five seconds fell to between 7 and 1,600, with 65,000 to
110,000 retries.

The gateway did refuse work, but too late. It allowed 400 ms of backlog, and

- counted only the writes that had not begun to disperse, though 12 MiB more could be under way;
- measured against its best recent rate, which with packs of 4 MiB was well above its usual one;
- gave a new 200 ms of grace whenever the backlog dipped under the limit.

Together that made a second. Clients then abandoned writes that the cluster went on to perform.

## The change

A write counts until it is covered. The rate is a plain moving average. Grace is given once, and
again only after the backlog has fallen to a quarter of its limit, which is now 300 ms. The wait for
Raft is left out, so that an election does not look like overload.

| offered a second | goodput | write p99, ms | `SlowDown` p99, ms | retries |
|---|---|---|---|---|
| 16,000, before | 3,259 | 7,078 | 116 | 65,747 |
| 16,000 | 12,616 | 508 | 12 | 0 |
| 26,000 | 13,440 | 594 | 108 | |

One run each; the first also had an older batcher. With the newer one, 20,000 gave 4,386.

We considered refusing by the age of the oldest write, which needs no rate. But by the time the oldest
is too old, a load of n times the capacity has queued n times the limit.

That alone refused bursts on 25 separate machines, at 70% of the best load: a server that is short of work
clears it slowly, so its rate understates what it could do. So both must now hold: the backlog is too long
for the rate, and its oldest request has really waited for the whole limit. Goodput at 26,000 offered is
then 12,162 to 16,248 in three runs.

## Uploads that wait for each other

An upload reserves memory as its bytes arrive, so that a client that trickles holds little. Under a
storm of retries, new uploads could take the last of the budget from those half done. Now none begins
while less than a third is free, and the refusal is immediate. That took the largest server from
about 1,100 to about 900 MiB ([memory](../runs/memory.md)).

We hoped that it would restore goodput too, and the runs are too noisy to say that it did. Five
servers and the generator shared ten cores, at `live --rate 900`. With clients that give up they
delivered 465 MB/s. With clients that retry for four seconds they delivered 51 to 118 before, and
46 and 120 after. A refused body is still sent and read unless the client waits for `100 Continue`,
and the generator alone then took up to four of the ten cores.

## Clients that send again at once

Such clients pile up until they reach their own limit on requests in flight, and then each sends its body
several times a second. Five servers and the generator on eight cores, at `live --rate 900`, made 9,000
refusals a second and delivered 217 MB/s. There were two faults.

**The gate stood open most of the time.** It refused only while the oldest write was late, and counted a
write only once its body had arrived. So each time it opened, the whole crowd came in, until memory ran
low. Now a place is kept from the moment of admission (for 300 ms at most, so that a trickle cannot hold
it), and once a server is crowded the limit holds whether or not anything is late.

**A prompt refusal invites the next attempt.** What a storm costs is the bytes in flight divided by the
time of one attempt, and the server controls only that time. So `SlowDown` is prompt while the bytes
refused are under 2.5 times those served, and beyond that it is held back to 700 ms. We first allowed 1.5
times; clients that gave up then met the brake whenever goodput dipped.

With both changes the same run made 2,800 refusals a second and delivered 513 MB/s (one run each, on a busy
machine; we did not measure the two apart). We did not build these:

- Leaving refused bodies unread. The kernel's buffers take a whole segment anyway, and the connection
  would have to be reset, which turns a definite refusal into an unknown outcome.
- Discarding them without a copy. That saves the receiver's half, and nothing of the link or the sender.
- `Retry-After`. The clients in question are those that do not listen.

## Bursts

A stall of 300 ms with 8 MiB waiting, which is two large segments, was enough for refusals. Now requests
that find no room wait in line with their bodies unread, up to four times the backlog's limit and at least
32 MiB. Refusals begin when the line is full or the crowding has lasted 1.5 s. A test of the gauge pins that
twice the capacity for 1.5 s loses nothing. The price is at the onset of real overload, when the line makes
a second or two of writes slow enough for impatient clients to hang up. That proved [too high](#the-cliff).

## What the runs show

Five servers on tmpfs and the generator, pinned to eight cores of a machine with a load average of about 50.
One run each, with the brake still at 1.5 times.

| offered | clients | goodput before | after |
|---|---|---|---|
| `live`, 900 MB/s | send again | 217 | 513 |
| `live`, 480 MB/s, in a busier minute | send again | 227 | 369 |
| `live`, 1,000 MB/s | give up | 469 | 447 |
| 24,000 writes a second | send again | 13,191 | 13,629 |
| 24,000 writes a second | give up | 5,630 | 7,468 |

No server passed 832 MiB. `scripts/overload` (in `80c4248`) looks for the peak and then offers twice that. At a load average
of 100 and on six cores its figures were useless: one closed loop gave 5,986 and then 2,542 writes a second, and
goodput at twice the peak ranged from nothing to 104% of it. When servers get so little processor time that
every write takes a second, clients hang up on what was admitted, and shedding does not save goodput.

## The cliff

With 25 servers on a quiet machine and one disk, three cases of four missed 80%, and `live` offered 650 MB/s
delivered 191. We guessed that a crowded server's limit followed its rate down to the floor and starved it. That
was backwards. We counted, each second, the bytes of packs, shares and fragments, the time in each stage, and what
the disk wrote. There were three causes.

**The disk has a cliff of its own.** Every collapse began when the virtual disk fell from about 1,800 MB/s to
between 400 and 600. It does that without us. With 25 plain writers that sync every MiB, for 20 s:

| | MB/s in the first six seconds | afterwards |
|---|---|---|
| appending | 1,645 to 2,820, which is 13 GB | 410 to 712 |
| writing over 128 MiB each | 1,573 to 2,952 | 2,587 to 3,013 |

Presumably the host's cache fills. Shares are 2.3 times the values, so a cluster that is growing can then take
about 220 MB/s, whatever it refuses. `live` at 650 MB/s needs 9 GB for the six seconds that it retains, and more as soon as
deletes are late. Clients that resend probably get there sooner because the generator's deletes wait behind its puts.

**The waits added up to more than a client's patience**, which is a second here. The line allowed 1.5 s. Raft was
not counted, and took 180 to 260 ms. So clients hung up on writes that were then performed (2,042 a second in one
run, against 7,126 delivered), and came back. Single runs, at 26,000 writes a second from clients that give up:

| line | Raft counted | goodput | write p99, ms | retries |
|---|---|---|---|---|
| 1.5 s | no | 7,126 | 3,571 | 117,202 |
| none | no | 12,254 | 1,671 | 5,413 |
| 300 ms | no | 11,169 | 1,753 | 119,601 |
| 300 ms | yes | 11,211 | 528 | 0 |
| 200 ms, and a limit of 200 ms and floor of 4 MiB | yes | 11,775 | 317 | 0 |

**The floor was too high.** 8 MiB on each of 25 gateways is a second's work for that slow disk. On it `live`
delivered 40 to 70 MB/s, and with 4 MiB mostly 120 to 250 to clients that resend.

So the limit is now 250 ms, nothing waits in line for longer than that, and the floor is 4 MiB. The wait for Raft counts, but
only up to half the limit, so that an election still does not look like overload. The price is that a burst of twice the
capacity is absorbed for about 0.6 s (projected from the gauge's test), not 1.5.

The other suspects were small. Reads gave up on the writer's memory for under 2% of their bytes. Shares were 2.3 to 2.4
times the packs, against 2.2 to 2.3 with a wait for stragglers of 200 ms, and 2.6 to 2.8 only in a collapse. Hedges added
about a tenth to the bytes read. The generator took 2 to 5 cores of the 32.

[Old against new](../runs/earlier-figures.md#overload): small writes from clients that give up are cured. The other
cases are better, but meet the disk's cliff, and miss. For a second or two after it, goodput is still far below what the
slow disk could do, since what was admitted at the old rate takes longer than clients wait. We have not fixed that.

## Quick refusals, and the brake again

Nine servers on eight cores were offered `live` at 500 MB/s and stored 285, but the p99 of their refusals was 778 ms. So [the quicker second gate](request-path.md#overload) is back, with both of its faults mended.

- Shedding ends once less than a quarter of the limit is in flight, so it cannot renew itself from burst to burst. That waits until 25 ms after the last refusal: the end of one large batch used to pass for an idle gateway, in 6 seeds of 40.
- A write whose body has begun is refused quickly only if late requests have lowered the limit. Stalled uploads cannot do that, since a request is timed only once its body has arrived.

Neither refuses anything until some request has waited the whole time, so a starved server under a light load is as patient as before.

Quick refusals alone would make another failure worse. On 25 separate machines, 20,000 writes a second of 64 KiB were nearly all stored if clients gave up at `SlowDown`. If they sent again at once, only 8,000 were, for good:
one slow second left ten refusals for each stored write, and their bodies filled the links. The brake had been [removed](admission.md#what-we-measured) on the evidence of one machine, where links are free.

| when to hold a refusal | verdict |
|---|---|
| Always | Clients that give up, or try another store, would wait for nothing. |
| Beyond a ratio of refused to stored bytes | To be prompt at twice the capacity it must allow 1.25. By arithmetic, that many resent bodies still take a quarter of an inbound link, so the backlog would never drain. |
| Let the write queue that long instead | One that is then admitted ends after its client's timeout. |
| **Beyond a ratio of 2, with a path that is refused again counted 32 times** | Chosen. |

A held refusal waits as a waiting read does, without its connection's buffers. An encoder's is never held, since its next write may be behind it.

### What the brake gains

Three servers behind links of 300 Mbit/s took 600 writes a second of 64 KiB, which is 39 MB/s, and were all paused for 1.8 s. Clients sent again at once, and after a second of silence.
These are the MB/s stored in the seconds after that, in one run each.

| the clients' limit on requests in flight | 600 | 1,200 | 4,096 |
|---|---|---|---|
| `ddca9a68` | 0 | 0 | 0 |
| quick refusals alone | 0 | 0 | 0 |
| **and the brake** | 31 to 40 | 0 | 0 |
| and [3 s for a repeat while next to nothing is stored](../patches/overload-long-hold.patch) | | 0 to 9 | |

**So enough such clients still caused a collapse.** 1,200 bodies in 750 ms fill those links, and a longer hold only turns refusals into timeouts. With clients that waited 5 s, it stored 13 MB/s where the plain brake stored 16.
[Keeping refused bodies off the link](swamped-links.md) ended that, but lost on faster links, and was withdrawn.

### What quick refusals gain

25 servers on an idle machine of 32 cores were offered `live` at 1,750 MB/s, in three runs of each build in turn. The new one has many other changes too.

| | stored, MB/s | `SlowDown` p99, ms | worst p99, s | well again after, s |
|---|---|---|---|---|
| `16c6663` | 625, 850, 960 | 627, 758, 750 | 3.5, 6.3, 7.8 | 1, 6, 7 |
| new | 895, 1,100, 1,045 | 557, 496, 696 | 7.1, 8.4, 9.4 | 7, 11, 12 |

**The aim of 3 s is missed, and by more than before.** We take the seconds to be the generator's own queue: once its 4,096 places are full it falls behind, and goes on flooding after its time.
Shorter queues in the servers would free those places, so we tried [half the target while shedding](../patches/overload-half-target.patch). Five servers on six crowded cores were offered 700 MB/s, twice in turn:

| | stored, MB/s | median read, s |
|---|---|---|
| as it is | 316, 292 | 3.8, 2.4 |
| half the target | 303, 236 | 1.4, 2.4 |
| and a limit that may fall to its floor | 298, 251 | 1.6, 2.3 |

That costs 4 to 19% of what is stored, for a gain that showed in one run of two. On the machine of 32 cores, the whole target, a half and a third left the cluster unwell for 14, 13 and 13 s in the runs that the host did not disturb.
So it was not adopted. The generator shares the saturated cores there, and recovery has yet to be timed with clients on other machines.

### The queue was the generator's

Five servers and the generator shared four cores, with a flood that was to end after 9 s. One run each:

| the generator | offered, MB/s | its last segment was stored in second | the light load's last slow second |
|---|---|---|---|
| at the servers' priority, with 800 places | 500 | 20 | 17, when it ended |
| at a higher priority | 500 | 13 | 13 |
| and with 8,000 places | 400 | 10 | 10 |

Inside the servers the mean read took under 100 ms in all three, and in the first they refused nothing for seconds on end. A generator that lacks processor time or places is a closed loop with a queue of 10 s in front of it.
So `benchmarks/main-job overload` now gives it both, and prints how long the flood overran. The time to be well again is still counted from the planned end.
With that, five servers on four cores were offered 300 MB/s and stored 277. They were well after 1 s, though the worst p99 meanwhile was 4 s. That is one run.
