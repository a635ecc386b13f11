# A restore did not notice that a store went back while it ran

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** In review, and then in tests. The copy's disks were replaced by old ones during a restore, which put an older value over the cluster's, and exited with 0.
If the cluster went back instead, the restore exited with 0 although what it had brought back was gone again. The guide's next command would delete that from the copy.

**Cause.** It asked about both histories only when it began. Its requests are repeated across a restart, and old disks have the same id.

**Fix.** It asks a copy that is a cluster between reading each value and writing it, and before it deletes or succeeds. It [pins a mark](mirror-resumed-source.md) of the cluster when it begins, and asks for that at the end.
A review showed that this missed disks that were copied during the restore itself. So after each page of writes it pins again, and then sees that none of those keys has what it had before.

**Cost.** One more request to the cluster, and one to such a copy, for each object that is restored.

**Test.** `16c6663:a_restore_fails_if_the_copy_goes_back_meanwhile_and_takes_no_old_value_from_it`, `16c6663:a_restore_fails_if_the_cluster_goes_back_meanwhile`
and `16c6663:a_restore_does_not_succeed_without_a_value_though_the_old_disks_are_from_its_own_time`.
