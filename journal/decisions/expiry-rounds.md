# Expiry at the order's rate

The leader expires in rounds. A round has the records of up to 256 buckets, and may delete twice as many keys as clients wrote during the last round: 2,048 at least, and 32,768 at most.

## The problem

One record of up to 2,048 keys was in flight at a time. 90,000 mutations a second bring up to 30,000 expiries, so a record had to be scanned, ordered and applied in 68 ms, behind
all other writes. A record also serves only one bucket, so at 10 ms each, 10,000 buckets would have had a turn every 100 s. And each change of the catalog rebuilt the search of every rule.
These are calculations, not measurements.

## The options

| option | verdict |
|---|---|
| Larger records | A record that frees over `RECORD_EXTENTS` extents is applied serially, and it does nothing for many small buckets. |
| A fixed number in flight | On a quiet cluster, a client's write would wait behind all of them. |
| A budget that follows the clients' writes | Chosen. Nothing can expire that was not written, so expiry keeps up at any length of round, until the cap: 30,000 keys a second need a round a second. |

One scan gives several records, for disjoint ranges. The state remembers only the last nonce, and a lost record of a small bucket would delay its keys by a whole lifetime.
So the nonces of a round are linked: each is noted only right after the one before. If the last has not shown after a second, the records are proposed again, one by one.

`core/tests/state/expiry_rounds.rs` shows 2,048 keys a round without writes, and 18,432 after 9,000 writes.

## Measured

`benchmarks/expiry --rate 30000` ran once on three servers of `da1dde4c`, on six shared cores. They took 29,974 puts a second, and expired 29,812, at most 1.3 s late.
Offered 60,000, the machine served 33,379, and expiry kept up with 32,907, at most 1.4 s late.

Those keys are in the order of their age, so each is read about twice. Among 60,000 streams each is read ten times, which makes 300,000 rows a second for one thread of the leader. That has not been measured.
