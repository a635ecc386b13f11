# A restore passed over appends in silence

**How it showed.** After `--allow-missing`, a restore from the mended backup wrote no missing append, and exited with 0. Nor did `--overwrite` say that it had not undone a trim.

**Cause.** So as not to append twice, a head that had once been restored was taken to need no appends.

**Fix.** The restore counts the renumbered appends by their ETags, and the rest are missing. It says how many were trimmed. A later append of the same bytes still passes for a missing one.

**Test.** `a_mended_backup_gives_the_appends_that_a_finished_restore_went_without` and `a_restore_says_that_it_cannot_undo_a_trim`.
