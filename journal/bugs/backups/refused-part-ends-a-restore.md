# A refused `restore --only` ended the restore that was running

**Found by** a model, as a tester of `f2a1a64e`.

**How it showed.** It said "nothing was changed", and the running restore failed with "another restore has taken over".

**Cause.** It opened its attempt, which closes all others, before it looked for an unfinished restore.

**Fix.** It looks first, too. A restore that is not refused on these grounds still takes over, as the manual says, even if it then finds conflicts: it can plan only once the other is fenced.

**Cost.** One request.

**Test.** `a_part_that_is_refused_leaves_the_running_restore_alone`.
