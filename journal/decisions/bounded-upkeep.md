# What else in the state machine grew with the keys

**What holds now.** Applying a record does a bounded amount of work, however many keys there are. Deleting a bucket looks at
[the bucket's count of objects](usage-and-access-log.md) instead of scanning for one, and one record trims up to 8,192 rows of
history. One scan is left: deleting a bucket goes through its unfinished uploads.

We read every scan in `core`, every field of the head, and every periodic task of a voter, and asked what each costs at 10^11 keys and
1,000 servers. Packs, the index's files, the Raft log and [expiry](expiry-schedule.md) have their own entries. Both faults below were found by
reading, and neither was timed at that size.

## Deleting a bucket

To see whether a bucket was empty, the state machine scanned for its first object. That passes over the tombstone of every deleted object
that compaction has not yet removed, and nothing else is applied meanwhile. So one request could stop the whole cluster after a large bucket was emptied.

| option | why not, or what it costs |
|---|---|
| Give up after so many tombstones | Voters compact at different times, and would disagree. |
| Let the gateway look first | That spares the applier only if the bucket is not empty. |
| Counts in the head | Readers get a copy of the head after every round, and there may be 10,000 buckets. |
| **A row that counts each bucket's objects** | One more lookup and write, in memory, for each record that changes the count. |

## Trimming history

Each record adds a row of history, and one `Tidy` record removed 1,024. The leader has one such record in flight, which under load makes some
25 to 50 a second. A thousand gateways that each send a record every 20 ms add 50,000 rows a second, so history could have outgrown its cap for good.
A record now removes up to 8,192 rows, and as many idempotency keys. Its limit of 4 MiB stands.

## What was bounded already

| | its bound |
|---|---|
| sessions, and the outcomes that they remember | one for each gateway and set that it writes to; the batches in flight |
| idempotency keys | in the index, and capped at a million |
| sweeps of parts, and trimmed appends | queued in the index; about 1,000 extents to a record |
| the catalog | 10,000 buckets, 2,000 keys, 1 MiB of configuration, and an address for each server |
| the hash of the committed history | the last 1,024 leaders |
| status | running totals for each set and server |

## What is left

Deleting a bucket still scans its pending uploads, and so passes over the tombstones of recent ones. A listing passes over tombstones too, but on a
thread of its own, where it delays only its client.
