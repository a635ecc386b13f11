# One byte written each second kept dead space for ever

**How it showed.** After half of 2 GB had been deleted, nine servers stayed at 3.9 times the live bytes for as long as one key was rewritten each second.

**The cause.** [The store](../../decisions/share-store.md) reclaimed thoroughly only after 2 s without any write in the cluster. Until then each server kept a twelfth of its shares and four segments as waste, and two spare files.

**The fix.** Each server goes by the bytes that it has taken in the last 10 s (`node/src/holder/prune.rs`).

| taken, with segments of 64 MiB | dead space that it keeps |
|---|---|
| up to 1 MiB | as when idle: 1/128 of its shares |
| up to 32 MiB | 1/32 of its shares, plus what it has taken |
| more | 1/32 of its shares, plus four segments and the spares |

It is 1/32 because [compaction](../../decisions/compaction.md) lets shares take 2.36 times the live bytes, and a twelfth more is 2.56.

A cluster whose values die every second still does not say `settled`. A dead pack's shares are kept for a second, so there really is always something left to prune, and [to say otherwise would be untrue](../suspects.md#healing-and-space).

**The cost.** More local copying under steady deletes. Under heavy load that is still held to 16 MiB/s on each server. We did not measure its effect on latency.

**The test.** `a_trickle_of_writes_does_not_keep_dead_space`.
