# The restore passed over a bucket that its old state did not know

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** In a drill. The state directory came from a backup that was older than a bucket. A recovery kept the bucket, but lost a write to it. The restore exited with 0, and the guide's next command deleted the only copy of that write.

**Cause.** With no bucket named, the restore took its list from the state, but the next command takes its list from the cluster.

**Fix.** The restore also goes through every other bucket that both stores have.

**Cost.** One request for each such bucket of the cluster.

**Test.** `16c6663:a_restore_does_not_pass_over_a_bucket_that_its_old_state_does_not_know`.
