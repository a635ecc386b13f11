# One rule for admission

**What holds now.** No byte enters a paced link or the log without a permit, which lasts until the last has left. Further work enlarges it.
A request has none while it waits for its client, and afterwards goes before new requests.

## The problem

Admission counted an estimate at the door, and [the work escaped it](escaped-work.md), mostly just when the system was slow. Each escape had been patched by itself.

| it escaped by | now |
|---|---|
| `Limiter::force`, for a body that had lost its permit and for a read whose shortcut had failed | Both wait, before all new requests (`fair::Permit::grow_first`). |
| the 200 ms for which a stalled body kept its permit | It keeps none once it is found waiting for its client. |
| hedges and rebuilds, which were only charged to the inbound link | [They wait for it.](../bugs/availability/whole-extents-move-the-lead.md) |
| answers, listings and single deletes | [They take permits.](../bugs/availability/answers-had-no-permits.md) The memory of writes without a value is a part of their record's permit. |
| a large new record | [It is rationed.](../bugs/availability/large-record-deposes-leaders.md) |
| shares on their way to the slower disks, unless covers had lately been late | [A turn lasts until its cover.](../bugs/availability/starved-holders-make-a-line.md) |
| bodies that came unasked, and the rest of refused ones | They wait for the inbound link in an overload. If it is full, a refused one's connection is reset. |
| writes whose clients had left | [They narrow the window.](../bugs/availability/standing-queue-passes-for-a-slow-disk.md) |

## Permits and slow clients

A permit that lasted until a client had read the last byte would let that client keep others out. We weighed these, for answers:

| option | verdict |
|---|---|
| Give it up after some time | It is the 200 ms again. |
| Book the link for the whole chunk, and then send it unpaced | Not built. Large answers would again share the link equally, which [the link's queue](link-queue.md) is there to prevent. |
| Count an answer in the fetches' limiter | Not built. Slow disks would then get cached values refused. |
| **A permit for each piece, while it waits for the link** | Chosen. The next piece goes before new requests, or each piece would let one in. |

**Wrong guesses.**

- The piece's permit first lived in the body's stream. But a connection that waits for its socket does not poll that stream, so a stalled client kept it. A task has it now.
- A body first booked the inbound link for all that it had declared, so heads alone could book all of it. It now books 128 KiB, and then four times what has arrived.
- We read refused bodies at the pace of the link's lowest class. That changed nothing: 31% of the peak was stored, against 33. A client that has left cannot be noticed behind its body, so all were read in the end.
- We then discarded a body only if that class had its turn at once. Its guaranteed part let through so many that 60 of 110 MB read were discarded. A body is now discarded only on an idle link.
- Once packs could wait for 60 ms on an idle processor, that wait made writes on disks of 150 ms late by turns, and 3 of 6 seeds refused slowly. `pack_wait_ms` no longer counts.

## Figures

`SERVERS=5 benchmarks/overload`, at twice the peak, in single runs on a machine with two to three times as many runnable threads as cores. So a difference of 10 points means little.
"Before" is `61d2712a`. Most runs "after" are of a lightly optimized build from during the change. Each cell has the percentage of the peak that was done, and any other aim that was missed, but for being well again.

| kind | Mbit/s | boto3, before | after | insistent, before | after |
|---|---|---|---|---|---|
| puts of 0 bytes | 8 | 15; 34 segments lost, 11 elections | 71 | 15; 30 lost, 16 elections | 93 |
| 64 KB | 20 | 81; 2 elections | 96 | 16; 7 lost | 11; 10 lost |
| 1 MB | 50 | 95 | 103 | 33; 12 lost | 37 |
| 4 MB | 100 | 85 | 86 | 51; 2 lost | 56 |
| cached reads | 50 | 84 | 96 | 84 | 81 |
| ranges | 20 | 43; 2 lost | 97 | 24 | 93; 1 lost |
| listings | 10 | 70; 25 lost | 95 | 87; 29 lost | 97 |

The links of 20 Mbit/s and less [were not paced before](../bugs/availability/slowest-links-were-not-measured.md), which may be most of the gain in those rows. Those of 8 and 10 were given `link_mbit` afterwards; without it they do as badly as before. The listings' keys were made longer in between, since boto3 could not parse enough of them.

## What a tester found

A model attacked the first version on real servers, and found five regressions. The figures above predate their fixes, which matters most for empty values and listings.

| regression | fix |
|---|---|
| Short records of values waited behind other buckets' batch deletes, and an encoder lost 13 of 50 small segments. | They take no permit, as before. Single deletes have a window of their own. |
| Tiny puts took the limiter's permit and the record's in both orders, and stood still for 4 s at a time. | The same, and a value holds nothing while it waits for its record. |
| The porch went by address over HTTPS, so one key's crowd held that address's probes and encoders for 3 s. | Withdrawn. |
| Long downloads always went before new reads of their credential. | Only a download's first MiB does, and an answer of up to 128 KiB is not shed for the link. |
| A listing kept 8 MB of the documents' memory while it waited for the link. | It keeps only its answer. |

The simulator's `an_encoders_small_writes_do_not_wait_for_other_buckets_batch_deletes`, `a_crowd_of_tiny_puts_never_stands_still` and `long_downloads_shut_out_no_short_read` fail without their fixes. The porch has `abandoned_uploads_over_https_hold_up_no_other_connection`, and listings have `listings_that_wait_for_the_link_leave_room_for_other_documents`.

## What we tried away

**The turnstile stays.** The limiter's floor is seconds of work for a slow link or disk, and it sheds the newest requests.

| | with it | without |
|---|---|---|
| 1 MB behind 50 Mbit/s, boto3 | 103 | 65 |
| the same, insistent | 37 | 14; 30 of 35 segments lost |
| 64 KB on disks of 3 MB/s, overwriting 100 keys, boto3 | 68 | 16; 33 lost |

**`departures.rs` is gone.** It sent small values to their turnstile once 32 clients had left. The scenarios of crowds with small values pass without it, and so does that crowd on one real core.

## What is left

- Bodies that come unasked filled a link, until they were [held back by TCP](narrow-windows.md).
- **Disks that are all too slow.** With `--mbit 0 --device 3` and fresh keys, our client had 87 and 89% stored before, and 105 and 86% after; boto3 had 84%, and then 72 and 75%. With either build the rate can halve after 10 s.
  The disks' batches have then grown to a second, so some holders count as stragglers. In one run 76 packs took further layers, and 12 needed them. Further layers should enlarge a write's turn, and do not.
- The leader does not admit records itself, so the gateways' first batches of deletes all come together.
- Only a fragment of an old value is dropped once its reader has gone. Values that are read while they are written are not paced.
