# Reads while servers are down: memory, rows and admission

**What holds now.** A gateway keeps the values that it has written until they die or the memory is needed. From level 13 on, servers that are absent when a pack is written get its parity rows.
Admission counts the bytes that a read moves, and the read of a value that is over 5 s old gives way to writes. [Interleaving](interleaving.md) has its own entry.

## The problem

25 separate machines took 7,500 writes and 25,000 reads a second of 64 KB. Within six seconds of losing five, they stored under 500 a second, and 120,000 requests failed.
A pack had 14 values there, so a value lay in one or two fragments. If its holder was down, its reader fetched the same columns from 13 others. Fragments sent for clients rose from 744 MB/s to 3,861.
As writes stalled every value grew older than the 2.5 s for which a gateway kept it, so misses rose from 28% to 92%, and the set did not recover.

Our benchmarks hid that. Behind slow links a pack has one value, which lies in all 13 rows, and `mix` read nothing that was over 5 s old. Now `mix --old-reads 0.125` does, and `benchmarks/failures` has two rows in which two gateways take all the load. With `ef3e5266`, on a crowded machine:

| bytes of shares fetched for each byte read | none down | five down |
|---|---|---|
| `shared`: 34 values in a pack, written before the outage | 1.06 | 3.48 |
| `shared`: written during it | | 3.67 |
| `old`, at 600 writes a second: for each byte of an old read | 0.75 | 3.46 |

At 300 writes a second `old` showed only 1.3, since packs then held few values. A benchmark of this must fill its packs.

## Memory

Trials on those machines, one run each, with the leader and four more away for 15 s:

| | stored a second | failed |
|---|---|---|
| as it was | 3,829 | 123,979 |
| `recent_bytes` at 768 MiB, values kept for 2.5 s | 6,154 | 46,979 |
| the same, kept for up to a minute | 7,488 | 18 |
| that, with three other patches, but 96 MiB | 6,162 | 47,609 |

So both the time limit and the size had to go. The options for the size:

- **A larger default.** 25 servers on a laptop would then take 19 GB more.
- **A part of the machine's memory.** A server cannot know how many others share that.
- **What is free, by feedback.** This was chosen. Written values grow while the process has under 3/4 of `memory_bytes`, and while a quarter of both the machine and the control group is available. All the servers of a machine see the same figure, so they stop together. The cache of repeated reads comes first.

They shrink only above 7/8 of `memory_bytes`. The allocator [keeps freed memory for 30 s](cold-memory.md), so with a single threshold a burst would have had a server drop every value without getting any smaller, and an outage begins with a burst. 
That was not enough. On 25 separate machines a server had 467 MB of values and 937 MB in all. During the outage its values fell to under 90 MB while it stayed at over 900, and they never grew again. So the process's size now takes them no lower than 3/8 of `memory_bytes`. That rule still holds if `memory_bytes` is given.

**Without `memory_bytes`, the machine alone decides.** [With 8 GiB](../runs/one-set-through-failures.md), 25,661 requests failed in place of 93,530, on machines that had 14 GB free in both runs.
What is available beyond a quarter of the machine is *unclaimed*, and a server may hold twice what is still unclaimed. That is the dynamic threshold of a switch's shared buffer.
One server thus takes half of an empty machine, and leaves the rest to the page cache. Many come to equal parts without knowing of each other, and the limit is reached smoothly, so that new values reuse the pages of the oldest.
Such values, and half as much again for the allocator, do not count against `memory_bytes`. Otherwise they would shrink the cache, and have the allocator give back its free pages four times a second.

The library that read the control group took only the process's own anonymous pages from the tightest limit above it. So servers in sibling groups would each have taken all of a shared limit, and files on tmpfs seemed free. We now read every group above the process.

New pages are costly for the same reason, so a value is dropped as soon as its pack dies. `live` and `mix` then keep only their last six seconds.

Only the values' bytes were counted at first. But each takes some hundred more to list, so the floor of 3/8 would have let tiny values take many GB, and empty ones never left. A value now counts for 2 KiB against the spare memory, where their number is the tighter bound.

A `recent_bytes` that is given means what it always did, so no configuration that was sized by hand grows. The harness of `tests/cluster` gives it, since a gateway's memory would otherwise hide lost shares from the tests' reads.

**Whom to ask.** The trial took other gateways to be like the reader's own, which is wrong for a server that takes no writes, or has just restarted. A reader could also infer the horizon from refusals. But a bulk value is never kept, and one refusal for that would hide all older values.
So the gateway's refusal says how old its oldest value is. That is a new reply, so below level 13 another gateway is asked for 2.5 s only.

## Rows

Rows rotated with the batch's number, so five absent servers held 2.6 plain rows of each new pack. No rotation spares five servers that are not neighbours.

| option | |
|---|---|
| name the rows in the record | Every extent would carry them, and a share that is found after a recovery has no record. |
| put the absent servers into the id | Twelve of 25 take 23 bits. |
| always shuffle by the id, and search for a good one | The trial did. All packs of a large value then have the same 13 plain holders, also when nobody is absent. |
| **shuffle only while somebody is absent** | One bit of the id says so. |

With five absent, one number in 67 will do. A gateway tries 256, so 2% of the packs leave out one plain row. The numbers are random so that a resumed machine does not repeat them, and fewer can now be used, so their gaps are 64 times as wide.
They begin at 2^62, which no earlier session reaches. That makes each extent in the index two or three bytes longer.

On the machines, the trial had 1,710 and 6,142 writes over 2 s with rows, and 8,864 without. Equal runs differed threefold, so that ranks nothing.

**A cost that we had not foreseen.** The simulator's two returning servers behind 30 Mbit/s began to hold up writes, on five seeds of five, for 2 s after eight seconds. Four seeds had passed without the change. Our guess is that repair had been slowed by asking for plain fragments that were never stored, and now took all of its half of the links. So this needs repair to take only what clients leave.

## Admission

A read was admitted by the bytes that it wanted. It now counts those that its stripes take with the holders that seem to be down.

Refusing reads that rebuild while writes are late had failed: the refusals came back 45,000 times a second. So nothing is refused for being old. An old read only counts in the link queues as if it began `queue_delay_ms` later, and so is the first to be late.
It has a limiter of its own, which that lateness narrows, so new values are not shed with it. Where links are too fast to be paced there is no queue to give way in, and only the separate limiter is left.

In the simulator, a write behind a crowd of old reads takes under half as long as behind the same crowd of new ones.

**Tests.** `crates/sim/src/scenarios/old_reads.rs` and `memory.rs`. In random runs every second server keeps its values.
