# A recovery waited for ever for a set that had been removed

**Found by** a model that tested the operator's tools. The lost history had drained and removed a set. The search never ended, the survivor's last writes stayed undecided, and `backup restore` waited for them. No command could name those servers as lost.

**Cause.** [The search waits for every server](search-ends-without-a-server.md) of the recovered state, which still had that set.

**Fix.** The plan names the sets that the cluster's directory knows to be removed. The search needs no word from such a set, and its silence means that its packs are gone. That ends if any of its servers rejoins.
The recovery marks those members with an index that no entry has, so this needs no new format. It cannot remove the set, which the index's values still name.

**Cost.** The search still begins only after 15 s. The set must be drained again. A server that does not vote calls such values `unreachable`.

**Test.** `a_recovery_does_not_wait_for_a_set_that_the_lost_history_removed`.

## `status` was silent while the survivor was away

The same model found that the other voters then say why they wait only in a late 503. They do not know the new admin key, and need a leader to judge it.
If no server answers, `status` now asks for their health, which needs no key, and prints that reason. That can add 0.5 s to its failure. The test is `the_status_says_that_a_recovered_cluster_waits_for_its_source`.
