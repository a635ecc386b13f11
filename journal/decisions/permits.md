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
| answers, listings, single deletes and short records | [They take permits.](../bugs/availability/answers-had-no-permits.md) The memory of writes without a value is a part of their record's permit. |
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
