# `settled` was said while the index was still being flushed and compacted

**How it showed.** With 2,000 bytes of metadata on each value, [disk was 3.41 times the live bytes](../../runs/earlier-figures.md#keys-and-headers) at the first `settled`, and 2.96 times 20 s later.

In our test, the files of a voter's index went from 19 to 28 MB after `settled`.

**The cause.** `settled` looked at shares and at the archive, but not at the index, whose old and new tables are both on disk while it is compacted.

**The fix.** A voter whose index has 4 MiB or more is settled only once it has checkpointed the last change, has nothing to compact, and has had a further turn to free old tables.
We did not repeat that measurement. The last 30 s of the Raft log are still on disk at `settled`, as [promise 5](../../../docs/guarantees.md) allows for.

**The cost.** With such an index, `settled` comes up to 6 s later.

**The test.** `a_large_index_has_its_final_size_when_status_first_says_settled`.
