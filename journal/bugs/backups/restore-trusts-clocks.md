# Wrong clocks can hide from the restore that an earlier cluster has come back

**Fixed** by [backups](../../decisions/backups.md), whose restore reads no date. In a cluster that does not share the head's history, every key that differs is a conflict.

**How it shows.** [An earlier cluster has come back](restore-into-an-earlier-cluster.md), and one of its old values is not dated before the newer copy. The restore keeps that value and exits with 0, and the guide's next command overwrites the copy.
So the cluster's clocks must have been ahead of the store's by about the time between the two writes, or more.

**Cause.** Only the dates tell this from a key that was put in a new cluster. The guide says that such a key keeps the cluster's value.

**What was tried.** Comparing the dates, which covers right clocks. Naming every key that differs would cover the rest, but would break that promise of the guide.
The state could remember the clusters that it has followed before. That has not been built, and would not help if the later cluster was mirrored with a new state directory.

**Test.** `an_earlier_cluster_is_not_taken_for_a_new_one_although_its_clock_was_ahead`.
