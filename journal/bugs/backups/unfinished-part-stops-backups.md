# An unfinished restore of one bucket stopped the backups of all

**Found by** a model, as a tester of `f2a1a64e`, by reading.

**How it showed.** After `restore --only` was killed, every `backup run` failed until somebody finished it. So did those during a long one.

**Cause.** A run refused any unfinished restore, lest a half-filled cluster become the newest head, and a prune take the one with the rest.

**Fix.** The cluster's mark shows whether the restore is of a part of one of the backup's heads. The run then goes on, and its manifest names that head and the buckets that the restore has written to.

- `prune` keeps the named head for as long as it keeps one that names it.
- A restore of such a bucket from the new head counts as incomplete, and names the other.
- The killed command still resumes without `--head`: it passes over the heads that were made meanwhile.

We thought of leaving those buckets out of the head. But their clients may have written meanwhile, and the mark does not say which they are.

**Cost.** Such a run reads its listing once more.

**What remains.** Runs to another backup than the one that is being restored still fail. Until the restore is finished, nothing expires in any bucket with versions, and those have no public listings, as the manual says.

**Test.** `other_buckets_are_backed_up_while_a_part_is_unfinished_and_its_head_outlasts_prunes`.
