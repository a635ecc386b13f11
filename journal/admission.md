# Admission control, and imports beside live video

## The problem

A bulk import took the room of live video. Both waited in one queue and were refused alike, so `live` missed its limits and
the importer got `SlowDown` where it should have been slowed. The gauge that decided this had [grown by patches](overload.md)
to three stages and six time constants, and its tickets were passed all along the write path. It also believed declared sizes, so
[uploads that sent nothing](exhaustion.md) got others refused.

## The design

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

## What we measured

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

## Wrong guesses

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

## What is left

- Since these runs, the limits have been [shared among clients](exhaustion.md#stalled-uploads-and-presigned-urls), and a bulk write gets its permit before it waits for the pacer.
- An import of objects under 768 KiB is not recognised. Nor is one of up to 4 MiB whose connections all rest.
- An encoder that sends seven large segments back to back on one connection, with no playlist between them, is taken for an importer.
- Only the delay of writes is watched, so an import does not yield to a load of reads alone, nor to one of large writes alone.
- Outside the first set a peer's report can be a second old. We have not measured the pacer there, or on separate machines.

The unit tests of the limiter demand less than those of the backlog that it replaced. A burst of twice the load must be absorbed for two latency targets, where
it was two and a half, and the latency under overload may reach 1.5 times the target, where it was 1.05. No promise rests on those figures.
