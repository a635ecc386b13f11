# A fill wrote into the mirror's own source

**Found by** a model that tested backups and the mirror. A deleted object came back.

**Cause.** Only the state directory told the source.

**Fix.** The fill also reads the marks in the copy. Another model then showed the same with MinIO, where the mark is an object, and is taken out at a clean stop.
So the mirror first leaves an upload named after the cluster alone, which MinIO lists when it is asked for that very key.

**Cost.** Three requests for each bucket at the end of a run. If the state is gone, and the store refuses uploads or has aborted them since the mirror stopped, nothing tells the source from a new cluster.

**Test.** `a_fill_without_the_state_directory_knows_the_source_by_its_mark` and `minio_takes_a_backup_and_a_mirror_that_resumes_and_keeps_keys_apart`.
