# Write ids can still fill the voters' reserve, if clocks are ahead

**Found by** the models that capped [the ids](../backups/write-ids-fill-the-reserve.md) and [their senders](new-senders-fill-the-reserve.md). It is open. The case of level 11 below has ended, since [the servers run only at levels 12 and 13](../../decisions/two-levels.md).

**How it shows.** A voter with a reserve of 1 MiB has no room for more keys, and is sent tens of thousands of deletes that have ids and free nothing. Every delete then gets 507, until its disk grows. Nothing is lost.
With the default reserve that would take tens of millions (projected).

| case | cause | why it stays |
|---|---|---|
| Each id has a new sender, whose clock is ahead. | Such a sender keeps its rows until its date has passed. | The cap on senders leaves them out on purpose. Merged, their dates would have every rightly dated write of the same key refused, deletes included. Dropped, they would let late copies take effect. |
| Before `cluster upgrade`, the ids come within two minutes, or within ten if under a million fill the reserve. | Level 11 forgets ids only by those ages, or beyond 64 million. | A released rule cannot change. Refusing deletes with ids would stop fronts and balancers from emptying the cluster. Neither was built. |

**Tests.** `nor_can_ever_new_senders_whose_clocks_are_ahead` is expected to fail.
