# The steps for leaving MinIO left a kept film due to expire

**Found by** a model that tested clients and commands. A film's tag was changed in MinIO between the first copy and the last, so that no rule covered it. Its copy kept the old tag, and was due to be deleted from a bucket that had lost its versioning.

**Cause.** `mc mirror` and `mc diff` compare neither tags nor locks, `mc mb` makes a plain bucket, and the rules were copied while tags could still change. No test ran the page.

**Fix.** [The steps](../../../docs/from-minio.md) carry versioning and Object Lock over, copy again each object whose tags or locks differ, and copy the default retention and the rules last.

**Cost.** Two requests for each object in each store, twice, while the writers are stopped.

**Test.** `the_move_from_minio_keeps_versioning_and_expires_only_what_minio_would` and `the_move_from_minio_keeps_locks` run the page's own commands against MinIO.
