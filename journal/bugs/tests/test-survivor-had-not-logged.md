# A test stopped a voter that had applied writes, but not logged them

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** With syncs that stall, two tests of the restore failed in 2 of 18 runs.

**Cause.** They recover a cluster from one voter, which they killed as soon as it had applied every write. But a voter may apply what the others have committed before its own log has that, so the recovered cluster lacked some writes.

**Fix.** The voter is killed only once its log has a further write. The servers are unchanged.

**Cost.** None.

**Test.** `16c6663:a_restore_does_not_take_an_object_from_before_the_mirror_for_a_lost_write`, and the others that recover from that voter.
