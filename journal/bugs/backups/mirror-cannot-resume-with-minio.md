# A mirror to MinIO never resumed

**Found by** a model that tested other stores. Every second run said that its mark had been aborted.

**Cause.** MinIO does not list uploads by prefix, so the mark was never found, and an empty date was stored.

**Fix.** A run checks that its first mark is listed with a date, and otherwise uses an object. An empty date counts as none.

**Cost.** Each run with such a store begins by listing it.

**Test.** `minio_takes_a_backup_and_a_mirror_that_resumes_and_keeps_keys_apart`.
