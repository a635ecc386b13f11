# A cluster that is restored around its `shares/` deletes the newer shares there

**This is open.**

**How it shows.** On three servers, everything but `shares/` is put back from a backup, as happens if that is a disk of its own. The cluster runs, and soon deletes the shares that were written since the backup.
When the right directories are put back, those values cannot be read.

**Cause.** As [on the drives](bug-old-data-directories-empty-drives.md): to the old state the newer shares are orphans. The label of `shares/` only shows if that is older than the state.
Its number changes only at a start, so it could not show a backup of the same run either.

**What was tried.** A note of the history in `shares/`, saved at most once a second by a task of its own, and no pruning until a committed state continues it. That keeps the values.
But with it one seed each of `a_slow_download_outlasts_the_set_that_held_its_value` and `a_receiver_that_doubts_itself_during_the_copy_recovers_afterwards` fails, and those must be explained first.

**Test.** `a_cluster_that_is_restored_around_its_shares_frees_none_of_them` is expected to fail.
