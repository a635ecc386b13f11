# Shedding load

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
about 1,100 to about 900 MiB ([memory](memory.md)).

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
a second or two of writes slow enough for impatient clients to hang up.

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

No server passed 832 MiB. `scripts/overload` looks for the peak and then offers twice that. At a load average
of 100 and on six cores its figures were useless: one closed loop gave 5,986 and then 2,542 writes a second, and
goodput at twice the peak ranged from nothing to 104% of it. When servers get so little processor time that
every write takes a second, clients hang up on what was admitted, and shedding does not save goodput.

With 25 servers on a quiet machine and one disk, [three cases of four miss 80%](../docs/performance.md#one-machine),
and `live` offered 650 MB/s delivered 191, where 500 delivered 486 with no refusal. We have no profile of this yet.
The first suspect is the limit on a crowded server. It follows the measured rate down to 8 MiB, the places kept
count against it, and nothing lifts it while refusals go on; so a dip may sustain itself, and then bring on the brake.
