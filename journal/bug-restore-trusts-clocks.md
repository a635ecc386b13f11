# Without a state of the cluster, wrong clocks can hide a lost write from the restore

**This is open.**

**How it shows.** The restore keeps an old value and exits with 0, and the guide's next command overwrites the newer copy, if:

- a cluster that was once recovered has [gone back to old disks, and the state is lost](bug-restore-guesses-the-disaster.md), and the old value is dated over 20 minutes after the newer copy;
- or [an earlier cluster has come back](bug-restore-into-an-earlier-cluster.md), and the old value is not dated before the newer copy.

So the cluster's clocks must have been ahead of the store's by more than the time between the two writes.

**Cause.** Only the dates tell these cases from a key that was put after a recovery, or in a new cluster. The guide says that such a key keeps the cluster's value.

**What was tried.** Comparing the dates, which covers right clocks. Naming every key that differs would cover the rest, but would leave each such put to the operator.

**Cost.** None, since nothing has changed.

**Test.** `a_restore_without_its_state_passes_over_no_lost_write_although_the_clocks_are_wrong`, an expected failure.
