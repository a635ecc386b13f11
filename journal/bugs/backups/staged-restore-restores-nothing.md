# After `restore --only`, restoring the rest brought back nothing

**Found by** a model, as a tester of `f2a1a64e`.

**How it showed.** A new cluster got its live bucket with `--only`, and its log was trimmed. `restore --keep` then called every other object "may have been deleted", and exited with 0. The next head continued the old branch, so `prune` deleted the last copy.

**Cause.** Any finished restore made the cluster count as having had the whole head. And a restore that left values out in doubt was finished like one that had left nothing out.

**Fix.** A cluster is a stranger to each bucket, and to the appends, until a finished restore has covered it. A restore that leaves out what the cluster may never have had exits with 1, and finishes under a mark that no later head continues. [The decision](../../decisions/staged-restores.md) has the options.

A tester then broke the fix. Since `--only` now skips positions too, a trim while it was unfinished made all appends count as trimmed. No trim counts against an unfinished restore's appends any more, since nobody can have read them.

The same tester found that a part which had left values out passed for a whole one at the next stage. Such a part now finishes under a mark that later parts hand on.

**Cost.** `restore --keep` now exits with 1 in such doubt, where it exited with 0. A bucket that was restored together with others by `--only`, and then deleted, comes back with the rest if the log no longer has its deletion.

**Tests.** `the_rest_comes_back_after_a_part_and_a_trim_and_the_parts_deletes_stay`, `a_cluster_that_the_last_release_has_restored_in_part_is_finished`, and the others in `tests/cluster/backup/staged.rs`.
