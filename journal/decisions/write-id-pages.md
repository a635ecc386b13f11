# Remembering write ids at a high rate

**The problem.** A million ids lasted 11 s at 90,000 writes a second, and a balancer retries for two minutes. Each id also cost two rows, two tombstones and a search of every run for a random key that was not there.
In [`apply-load`](lanes.md), the start of forgetting raised the cost of applying from 26 to 43 µs a mutation, and that of compaction from 11 to 21.

**Options.**

| option | verdict |
|---|---|
| Raise the million. | 36 million random keys, whose filters alone take more than their cache. |
| Put the time of sending in front of the digest, so that the rows are nearly in order. | Not built. It needs no memory, but keeps the four entries, and rests on the balancers' clocks for its speed. |
| Pages of 16 ids in the order of the log, and a hash table in memory. | **Chosen.** |

**The design.** The table holds 32 bits of a keyed hash and 32 of a page's number. It is only a hint: a hit reads the page. So it can be rebuilt when it is first needed after a restart, and swept at any time, without voters differing.
Ids are forgotten by whole pages, before a batch, by the log's own times. They last ten minutes while there are under a million, and otherwise 125 s, up to 64 million.

A write that was sent after every forgotten id cannot be a late copy, so it no longer reads its token's rows.

**A wrong turn.** At first, pages were forgotten as soon as there were over a million ids. Forgetting ends a run of the lanes, so at that limit a run had 16 writes. Now it waits until 1/1024 of the ids can go.

**Cost.** 10 to 25 bytes of memory an id, by calculation: about 600 MB at 300,000 balanced writes a second, which `memory_bytes` does not bound. The first balanced write after a restart waits while the pages are read.

Measured, it is twice that. One server with `memory_bytes` of 512 MiB took 78,000 deletes with ids a second for 160 s. Its resident memory peaked at 544 MiB within 100 s, and it logged its warning. Without ids the peak was 229 MiB (one run each).
So the memory levels off, and the setting does as documented, but [Sizing](../../docs/sizing.md) had asked for too little.

**Old directories.** A row of format 10 is a page of one id, whose result is in a row of its own. Old entries are replayed that way, and such rows go as they age.
