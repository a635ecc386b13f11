# A prune could delete the only sound copy of a value

**How it showed.** In three ways.

- The cluster had lost a value, so `run --full` made a head without it. The guide's next step, `prune --keep 1`, deleted the backup's copy.
- The new copy had been altered, and the prune only looked whether it was there.
- `--drop-branches` removed the parent of a run that was under way. That exited with 0, and its head could not be restored.

**Cause.** A newer head was taken to be at least as good as those before it.

**Fix.** A full run keeps the old copy of a value that it cannot read, if that is sound. A prune reads the objects that its floor has gained since the last, so each is read once.
A run whose parent has been pruned makes a full head. Its broken one stays until it is pruned, and if it is killed between the two, only `verify` shows the damage.

**Test.** `a_full_run_and_a_prune_keep_the_only_copy_of_a_value_that_the_cluster_has_lost`, `a_prune_does_not_give_up_a_sound_copy_for_one_that_is_altered` and `a_run_whose_branch_is_dropped_meanwhile_ends_with_a_sound_head`.
