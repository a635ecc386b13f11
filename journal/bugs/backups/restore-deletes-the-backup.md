# A restore could delete the backup that it read

**How it showed.** `restore --delete-extra` into the cluster that held the backup deleted every head, and exited with 0.

**Cause.** Only `run` compared the two clusters, and the backup's objects are in no head.

**Fix.** Such a plan is refused. A second site can still restore into itself with `--keep`.

**Test.** `a_restore_into_the_store_itself_does_not_delete_the_backup`.
