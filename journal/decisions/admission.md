# Admission control, and imports beside live video

**What holds now.** A gateway sheds live writes that it could not complete in time, and makes bulk imports wait and yield to them.
The pacer of [the first design](#the-first-design-a-pacer-and-guessing-at-importers) is gone.

- A gateway limits its bytes in flight to what it completes in `queue_delay_ms` plus four of the network's round trips. Live writes beyond that are shed, and bulk writes wait.
- A write is live or bulk by its key's declaration, or else by its kind and size. Timing plays no part.
- Bulk writes are the lower class in the link queues. For every other queue there is one rule, which knows no rate: a bulk pack that has queued, while the set has
  live writes, makes its gateway pause and go down to one bulk pack in flight. [The last section](../../docs/design/load.md#too-much-work) has the numbers.
- None of this has a setting, apart from `queue_delay_ms`.

## Why the pacer went

The [first design](#the-first-design-a-pacer-and-guessing-at-importers) slowed live streams in three ways, with no import in sight.

1. A value larger than a pack was bulk, and 4 MiB is only 2 s of 4K video.
2. Six large uploads back to back on one connection marked an importer. A proxy that keeps its connections alive makes any two dozen encoders look like that.
3. The pacer slowed bulk writes whenever small ones took over 125 ms. On a long network they always do, so a stream's own playlists held its segments to 2 MB/s.

The limiter had the third fault too: a write that took over 250 ms lowered the limit, even if all of that was distance.

We count a stream's pace in the playlists that another client writes meanwhile, one after another, since that does not depend on the machine. Three servers, with
round trips of 100 ms, on a busy machine, one run each:

| | playlists meanwhile, at `80c4248` | now |
|---|---|---|
| 12 segments of 6 MB, one after another | 79 | 13 |
| 12 of 16 MB | not run | 16 |
| 30 of 1 MB on each of four connections | 246 | 31 |

## The options

Where a link is the limit and its rate is known, a lower class in its queues is all that is needed. But on one machine, or with slow disks, no such queue is in force.
We built only the last of these; the reasons against the others are arguments, not measurements.

| option | why not |
|---|---|
| Holders write live shares first | It does nothing where processors are the limit, and a live share still waits for the sync of the bulk shares before it. |
| One bulk pack in flight at each gateway, while there are live writes | That is still 100 MB in a set of 25. On a long network it would slow an import that hurts nobody. |
| Keep the pacer, and subtract the round trips from the live writes' latency | The signal comes a ping late, and only once live writes have been hurt. It keeps a rate, and a target for that latency. |
| Hold bulk writes only while a live write is waiting | Live video comes in bursts. In each lull the import would fill the queues again, and the next burst would wait behind it. |
| **Bulk packs measure the queues themselves, and back off if the set has live writes** | |

A bulk pack meets the same processors, connections and disks as a live one, so its time to be covered says what a live write would wait, before any has to. The clock
starts when its shares have left the link's queue, since live writes pass them there. The distance is the least of the pings' median round trips over 15 to 30 s.
Pings carry two bits: whether the gateway has lately had live writes, and whether bulk ones.

A window cannot go below one pack, and 25 such windows are too much. So a gateway also pauses, by keeping the pack's permit. The fair queue in front of the limiter then
does the rest, and the pacer's own queue is gone. If *G* gateways each take *t* for a pack, of which *q* is queueing, and then pause for 2*Gq*, the set has fewer than *t*/2*q*
packs in flight, whatever *G* is. Beside live writes an import also begins with one pack, since it would otherwise fill the queues before it had measured them.

A large value may now have four packs in flight, not two, so that a segment of 16 MB waits for one round of acknowledgements.

## On separate machines

25 machines with links of 1 Gbit/s and `link_mbit` set, `live` at 114 MB/s, and 196 writers of 32 MB. Each row is one run of 14 s, and the pause was then only *Gq*.

| | put p50, ms | put p99 | get p99 | the import, MB/s |
|---|---|---|---|---|
| `live` alone | 60 | 210 | 161 | |
| beside the import | 121 | 332 | 262 | 292 |
| the same, with no queue on the way in | 95 | 283 | 238 | 297 |

So `live` missed its limits beside the import, and we doubled the pause. That was a wrong guess: with three times the pause the import still ran at 280 MB/s. Pauses are cut short so that a
gateway's whole queue is served within 12 s, which with 196 writers allows no less. With 63 writers and `live` at 106 MB/s the import ran at 203 MB/s, and the put p99 was 264 ms against 189 alone.
We raised the bound to 20 s. Two runs then had 241 and 230 ms, but their imports were faster, at about 237 MB/s, so the gain may only be a quieter host. An import with enough writers can still take more of the links than live video can spare.

## A wrong guess

We first gave every pack of a live value the same half second to be admitted. On slow disks a 6 MB segment then got `SlowDown` for waiting behind its own first pack
(`a_large_segment_is_not_shed_for_waiting_behind_its_own_first_pack`). Only a value's first pack is shed that soon.

## What is left

- An import of whole objects up to 16 MiB is live, unless its key says otherwise. It then competes as an equal, and gets `SlowDown` under overload.
- An import yields for 10 s after the last live write, and not at all to a load of reads alone.
- Disks that need well over 30 ms to sync one pack's shares look like a queue. Beside live writes, an import then has one pack in flight at each gateway, and pauses.
- A bulk value that fits in one pack is timed as a whole, and half of that is taken for its cover. That includes its time in the link's queue, so it yields more than it must.
- A pack that is sent to another set is live there.

## The first design: a pacer, and guessing at importers

The limit on bytes in flight still stands. The pacer and the guessing have been removed.

### The problem

A bulk import took the room of live video. Both waited in one queue and were refused alike, so `live` missed its limits and
the importer got `SlowDown` where it should have been slowed. The gauge that decided this had [grown by patches](overload.md)
to three stages and six time constants, and its tickets were passed all along the write path. It also believed declared sizes, so
[uploads that sent nothing](exhaustion.md) got others refused.

### The design

| option for bulk writes | why not |
|---|---|
| A lower priority in the gateway's own queue | The import comes through all gateways, and the queues that matter are in shared disks, links and processors. Measured below, as "pacer off". |
| A window that follows the delay of the bulk packs themselves | One pack at each of 25 gateways is already 100 MB in flight. It would also slow an import that hurts nobody. |
| A quota for each key | The import may use the same key. |
| **A rate that follows the delay of the other writes, across the set** | |

Each gateway reports the latency of its slowest foreground write in its pings. All take the upper quartile of those, cut their bulk rate to
0.6 times while it is over `bulk_yield_ms`, and otherwise raise it in proportion to the room that the last 2.5 s have left.

The gauge became a limit on bytes in flight that follows Little's law, with a queue in the manner of CoDel. A permit lives in the upload, so
the packers know nothing of it. An upload gets memory in steps of 16 times, and its permit once a sixteenth has arrived.

### What we measured

25 servers on tmpfs, on a quiet 32-core machine, in runs of 3 to 6 s after the warm-up. Each figure is one run. The switches are in the commit
`844f827`. We did not search for the best rate of `live` there: it
missed its limits at 560 MB/s, so 390 is at least 70% of it.

| `live`, MB/s | beside it | put p99, ms | of 4 MiB | get p99 | `SlowDown` | the import, MB/s |
|---|---|---|---|---|---|---|
| 350 | nothing | 81 | 84 | 22 | 0 | |
| 350 | 64 writers of 32 MiB, pacer off | 4,685 | 5,046 | 581 | 9,797 | 872 |
| 350 | pacer on, yielding at 100 ms | 115 | 92 | 34 | 0 | 34 |
| 350 | at 60 ms | 152 | 136 | 53 | 0 | 11 |
| 100 | at 100 ms | 149 | 152 | 71 | 0 | 738 |
| 390 | at 100 ms, with random gaps between packs | 112 | 109 | 46 | 0 | 62 |
| 390 | the same at 150 ms | 140 | 158 | 67 | 0 | 403 |

That import got no `SlowDown` in any run, and alone it ran at 1,913 MB/s. The default is 125 ms, between the last two rows, since at a light
load the p99 was 1.5 times the target.

| at about twice the peak | clients give up | with a long queue, newest first | clients send again | with the brake |
|---|---|---|---|---|
| `live` at 1,300 MB/s; 665 were delivered of 700 | 817 | 765 | 719, 606 | 670, 799 |
| 43,738 writes/s of 64 KiB; the peak was 21,869 | 20,586 | 21,193 | 22,085 | 23,138 |

Goodput was at least 91% of those peaks. Against the most that any run without the brake delivered, 817 MB/s, the worst is 74%. No server passed 565 MiB.
The servers kept 27 to 28 cores busy throughout, so the limit is the processors.

- **The brake went.** It held `SlowDown` back for 700 ms in a storm of retries. Its runs overlap those without it.
- **The queue that served the newest first went.** Its goodput was the same, and clients timed out and sent again 125,141 times against 68,690.
- The first run on a fresh machine was bad both times: 588 MB/s of 700, and 504 of 560 with 29,003 `SlowDown` answers. We suspect memory that the
  host had yet to provide, and have not confirmed it.

Bursts of 1,000 uploads that declare 4 or 8 MiB and send one byte now get none of 80 honest PUTs refused, and peak memory grew by 101 MiB
(`bursts_of_uploads_that_are_never_sent_get_no_other_write_refused`).

### Wrong guesses

- We first shed a write only when it asked for its permit. But a client that had been told `100 Continue` could then be refused because others had
  stalled, and `stalled_uploads_make_room_for_others_and_then_store_every_byte` failed. Shedding now comes before the body, and the wait for a
  permit is longer. The runs above were made before this change.
- We took an importer's connections to be never idle. One that takes 25 servers in turn rests on each, and once half of its writers have been
  slowed the others rest for longer. With 256 writers of 2 MiB, `live` had a put p99 of 1,769 ms with no rule for connections, and 2,097 and 905 with two
  versions of one. So a connection with a streak now gives away its client's others. With that, and the default of 125 ms, `live` at 200 MB/s had a put p99 of
  144 ms beside 1,163 MB/s of that import, and of 130 ms beside 721 MB/s of 32 MiB objects. Nobody got `SlowDown`. Those are single runs on a shared
  machine and at a lower rate, so they do not compare with the others.
- An import of 1 MiB objects then yielded to itself, since its newest connections counted as foreground: 768 writers alone got 452 and 394 MB/s, and
  `put-1m` 1,422. A gateway now reports its latency only if it has had a small write, and they got 2,477 and 2,151 (shared machine). The 768 writers met 46
  `SlowDown` answers in 4 s, presumably on connections not yet recognised, and the p99 of their writes was 0.9 s.

The unit tests of the limiter demand less than those of the backlog that it replaced. A burst of twice the load must be absorbed for two latency targets, where
it was two and a half, and the latency under overload may reach 1.5 times the target, where it was 1.05. No promise rests on those figures.

The steps of this mechanism are in [the design](../../docs/design/load.md#too-much-work).
