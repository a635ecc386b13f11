# What bounds each kind of request

**The problem.** Listings [stopped a cluster](../bugs/security/abandoned-listings-stall-voters.md), because the one thing that admitted them ended when their clients hung up, and their work did not. So we went through every request that an
anonymous client, a token or one bucket's key can send, and asked what bounds its threads, its memory and its time on the applier, and what becomes of its work when its client hangs up. This was done by reading. Only the
entries that link to a bug have a test of their own.

**The rule.** Whatever admits work must be held until that work has ended. Work that can be dropped waits where dropping it is free. Work that cannot be called back, such as a record or a query at a relay, keeps its reservation in a task of its own.

Every request also has a connection, of which there are at most 16,384, and a head of at most 32 KiB. At most 3,072 [uploads](../bugs/security/steady-uploads-were-cut.md) and 512 others may [wait for their clients](../bugs/security/memory-at-the-connection-limit.md) with the HTTP library's buffers. Each call to the service ends at `request_timeout_ms`.

| request | blocking threads | memory | applier | if the client hangs up |
|---|---|---|---|---|
| health, a preflight | none | none | none | Health shares a read index with all other reads. A preflight compares 64 names with 2,000 patterns at most. |
| an unknown key or token | none | none | none | All share 20 reads of the keyring a second. |
| HEAD, HeadBucket, a GET's lookup | 64 on a voter, if the row is not cached | one row | none | It leaves the queue. A subscriber has one batch of 1,024 lookups in flight, and [drops abandoned ones](../bugs/security/abandoned-lookups-pile-up.md) before its queue grows. |
| GetObjectAcl, PutObjectAcl, `x-amz-acl`; a bucket's location or versioning, an object's tags | as for a lookup | one row | none | The same. They share a read index with all other reads. |
| a GET's bytes | 32 on each holder, which refuses what it cannot queue; 32 for decoding | [70% of that for reads](../bugs/security/read-memory-taken-by-one-key.md) for a principal; 8 KiB beyond the budgets | none | Its fetches end. Fragments that were asked for still arrive. |
| a waiting read | as above, for each wake-up | its head | a hash of each key put | The key is no longer watched. |
| listings of keys or uploads | 8 on a voter, by bucket | 1 to 8 MiB of the 128 MiB for documents | none | The scan ends at its next row. At a relay it runs on, but keeps one of the subscriber's 64 places. |
| parts, attributes, pages of the log, the right to read a position | 8 on a voter | the same 128 MiB | none | The same. A follower holds no memory between pages. |
| ListBuckets, reading a configuration | none | the same 128 MiB; 10,000 names at most | none | Nothing is left to do. |
| PUT, a part, a copy, an append | the shares' one writer | `write_memory_bytes`, with a threshold for each principal | a few rows and one for each pack; large values are freed by later records | A write that is queued is dropped, unless a token sent it. One in a batch keeps its memory until the batch is decided. |
| a write's id, with a token | none | a million ids in the index, for all tokens | four rows, and some that it forgets | As for its write. |
| a body that is not signed yet, or is refused | none | 256 MiB for all; a refused one is discarded, for 10 s or 8 MiB | none | It ends. |
| DELETE | none | 2 KiB of the 32 MiB for writes without a value | a few rows | The same. |
| DeleteObjects | none | 2 KiB for each key, and [three quarters of what the others have left](../bugs/security/abandoned-deletes-pile-up.md) for a bucket | 1,000 deletes | It keeps its memory until its record is decided. |
| beginning, completing or aborting an upload | as for parts | the same 32 MiB; a body of 4 MiB | one upload's row; parts are freed by later records | The same. |
| a bucket's configuration | none | 512 KiB of those 32 MiB; 64 KiB as stored | a copy of the catalog, and adding up the 1 MiB of all configurations | The same. |
| DeleteBucket | none | 512 KiB of those 32 MiB | 1,536 lookups, and [one pass](../bugs/security/delete-bucket-rescans-uploads.md) over its deleted uploads | The same. |
| lifecycle rules, once stored | one on the leader | a cursor for each rule | one bounded record at a time, [by bucket](../bugs/security/rules-starve-expiry.md) | |

**What is left.**

- The first DeleteBucket after a voter starts still passes all of that bucket's deleted uploads. Each of those cost two records to make, so it gains an attacker nothing, but it is one pause.
- Each change to a bucket's configuration sends every server the whole catalog. Only the number in flight is bounded, not their rate. With 10,000 buckets and 0.9 MB of configuration on three servers,
  150 clients that changed one bucket's rules delayed another bucket's PUTs by 0.37 s at most, and the same clients' own PUTs by 0.45 s.
- Each record names the batches that its gateway still has open, at about 5 bytes each. The memory for uploads bounds their number.
- A listing that passes so many deleted keys that it takes longer than a request may is refused, until compaction has removed them.
