# Keys with one hash stalled every voter's applier

**How it showed.** A key for one bucket put 48,000 objects whose keys had the same XXH3, and deleted them. That took 12 s and not 1 s, and another bucket's write got 503.

**Cause.** The memtable found keys by the filters' hash, which has no secret and for which collisions can be written down. Each lookup compared its key with all the others.

**Fix.** Each memtable uses SipHash with a random key, which is never stored. The filters on disk keep their hash: there a collision costs only one needless read of a block for each run.

**Cost.** A slower hash, computed once for each memtable. We have not measured it.

**Test.** `keys_that_collide_in_the_filters_do_not_collide_in_the_memtable`.
