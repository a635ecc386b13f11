# One state machine for a request at a front

## The problem

Five paths began an attempt: a retry, a hedge, a stand-in, an early send and a renewed id. Each had guards of its own, and four bugs that lost or undid writes were each a guard that one path lacked.

## What we built

`front/src/course` has no I/O. It hears events, is shown the facts of the moment, and returns one action at a time. `delivery.rs` carries those out, with one timer and one place where an attempt begins.

| rule | where |
|---|---|
| What an attempt may carry: the request, a call-off or nothing | `Course::cargo` |
| What it costs | `Course::price` |
| A key is freed with a `Fate` | `Place::settle` |

There is a fourth fate beside stored, refused and called off: *unknowable*. The servers refuse a call-off whose token or temporary key has expired or been revoked, and a client with an id of its own may be repeating the write. Holding the key for ever would help neither.

## Choices

| question | options | choice |
|---|---|---|
| Are the facts events too? | A hang-up as an event can come late, which was one of the bugs. | They are read anew for each action. So is whether a copy could have ended, after it has been dropped. |
| Does an early attempt send its body? | A review proposed that it only prove the credential. ffmpeg's `single_file` then blocks, and a live upload is not streamed. | It sends all but its end. |
| Is every further attempt paid for? | The hedges' account earns one a second, and a frozen server may hold a thousand requests. Tickets come back only with an answer, which a streamed upload or a waiting read lacks for long. We tried neither. | Moving on to a healthy server is free, since it adds no load. A hedge costs a hedge. A repeat after `SlowDown` or at an unhealthy server costs a ticket, and a copy beside a slow write ten. |
| When is a write slow? | With the budget alone, one stream on a narrow link could be copied once a second, in vain. | When it has stalled for 1 s, and twice as long as stored ones lately have. That replaces a semaphore and a count of vain copies. |
| What does the simulation run? | A model of the spool and the order would have had only the bugs that we put into it. | The real ones, from the reading of a body on, with the runtime's clock paused. `outside.rs` is the seam. |

Our first simulation did not repeat its runs: Tokio's `watch` wakes its waiters from eight queues, chosen at random. A tape now has one.

## What it cost

We meant it to be less code, and it is more: the machine, its types and its driver have about 1,000 lines, where the five paths had 620. Part of that is the call-off of copies. The front has 27 constants of time, down from 30.

A request's processor time at the front, as a share of `f2a1a64e`'s. Three fronts served the same requests in turn, at a few hundred a second, on three cores of a busy machine. Each cell has the range of three runs.

| request | before the machine | with it, and with [a spool in files](../bugs/data-loss/killed-front-loses-its-spool.md) that was then taken out | the same, both with one thread |
|---|---|---|---|
| signed PUT of 4 KiB | 0.95 to 0.99 | 0.98 to 0.99 | 1.15 to 1.18 |
| token's PUT of 64 KiB, on a new connection | 0.97 to 0.99 | 0.99 to 1.02 | 1.15 to 1.16 |
| token's PUT of 1 MiB | 0.94 to 0.99 | 0.98 to 0.99 | 1.06 to 1.12 |
| GET of 64 KiB | 0.86 to 0.88 | 0.88 to 0.90 | 1.11 to 1.12 |

All but 4 points of the last column's excess were there before the machine.

### One thread

The excess with one thread was the loops' watchdog and their locks, which such a front has no use for. It now runs on Tokio's own scheduler. Three fronts with one thread served the same load at once, on a busy machine. These are µs for each request, in three runs.

| request | `f2a1a64e` | on the loops | now |
|---|---|---|---|
| GET of 64 KiB | 135, 135, 141 | 145, 156, 149 | 140, 137, 144 |
| signed PUT of 4 KiB | 1,708, 1,243, 349 | 454, 743, 368 | 437, 556, 328 |
| signed PUT of 1 MiB | 1,380, 1,429, 1,493 | 1,565, 1,645, 1,573 | 1,323, 1,421, 1,319 |

So a GET still takes 1 to 4% more. We did not trace the first two runs of small PUTs.

## What the simulation catches

A seed has 60 writes to six keys, a spool of 1 MiB, and up to nine faults. It takes 7 ms. 10,000 seeds of its first form passed, after one [find](../bugs/data-loss/left-upload-waits-for-a-dead-attempt.md).

| planted flaw | first seed that shows it | symptom |
|---|---|---|
| An upload that was not kept frees its key in doubt | 11 | A write undoes a later one. |
| A hang-up is missed while the write waits for room | 1 | A write is sent after its client has gone. |
| The reserve is taken before the turn | 50 | A write that fits the spool is lost. |
| A stop does not wait for writes that are not sent yet | 0 | Writes are left behind. |

The last stands for a bug that was in the loop that accepts connections, which the simulation lacks. It missed [a deadlock of playlists](../bugs/availability/idle-put-holds-its-key.md) that a tester found, since it then had only one playlist. Pipelining and TLS are outside it too, and only tests with real sockets cover them.
