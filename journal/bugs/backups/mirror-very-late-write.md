# A write that another store carried out very late stayed in the copy

**How it showed.** A store that is not Shardwright gave no answer to a PUT, and carried it out over 30 s later. If the key had been deleted meanwhile, it stayed in the copy for good, and `--once` exited with 0.
If it had been overwritten, the mirror stopped when a sample came upon it, and blamed another writer.

**Cause.** The mirror forgot such a key once it had copied it again, 30 s after the write.

**Fix.** It remembers the last 1,000 such keys in its progress, with those that were next when it was killed. It compares them in turn while it runs, and all of them before `--once` succeeds, and copies any that differ.

**What no fix can do.** A store that has [no leases](mirror-late-write.md) may carry out an unanswered write at any time, and nothing shows whether it still will. Until the key's next turn it is then older than the position says.
The only way to rule that out is never to move the position again after one request has timed out.

**Cost.** Up to 16 HEADs to each store every five seconds, and 1,000 at the end of `--once`. A store whose ETags are not MD5s gets each of those values once more.

**Test.** `a_write_that_reaches_another_store_later_still_is_named_as_an_exception_and_undone_too`.
