# A cluster said `settled` a moment before its archive was removed

**How it showed.** In one seed of a simulator scenario, the status was `settled` while a large archive of the Raft log was still on a voter's disk.

**Cause.** Its files stopped counting when the job that removes them began, and not when it ended. On a slow disk that may be long.

**Fix.** They count until the job has ended.

**Cost.** None.

**Test.** `a_cluster_with_a_voter_down_is_settled_only_once_a_costly_archive_is_gone`.
