# No backup could be written to a bucket that demands `Content-MD5`

**Found by** a model that tested other stores. The first put got 400.

**Cause.** Neither a backup's objects nor the mirror's parts had that header.

**Fix.** Both have it now.

**Cost.** A backup computes one MD5 of all that it writes.

**Test.** `a_store_that_demands_md5s_takes_a_backup_and_a_copy`.
