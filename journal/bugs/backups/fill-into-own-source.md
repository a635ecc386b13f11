# A fill wrote into the mirror's own source

**Found by** a model that tested backups and the mirror. A deleted object came back.

**Cause.** Only the state directory told the source.

**Fix.** The fill also reads the marks in the copy. Another model then showed the same with MinIO, where the mark is an object, and is taken out at a clean stop.
So the mirror first leaves an upload named after the cluster alone, which MinIO lists when it is asked for that very key.

If the state and the marks are all gone, the fill reads the cluster's log, and leaves out and names each key that was deleted there.
If the log has been trimmed, it does so with every missing key that was copied after the cluster's oldest bucket was made. That compares the two stores' clocks, and misses a source that has since replaced all its buckets. It creates no bucket for such a key: a model that tested this showed that a second run then took the source for new.

**Cost.** Three requests for each bucket at the end of a run. With no state and no mark, a fill reads the whole log, and does not bring back what a new cluster has deleted either.

**Test.** `a_fill_with_no_state_and_no_mark_revives_nothing_in_the_source_but_fills_a_new_cluster`, `a_fill_without_the_state_directory_knows_the_source_by_its_mark` and `minio_takes_a_backup_and_a_mirror_that_resumes_and_keeps_keys_apart`.
