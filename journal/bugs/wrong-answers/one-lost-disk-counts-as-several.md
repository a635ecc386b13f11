# One lost disk made sound servers `recovering`, and `spare_failures` negative

**Found by** a model, as a tester of limits. It is fixed.

**How it showed.** Five servers took puts, and one lost its disk. As it rejoined, servers that were never away showed `recovering`, and `spare_failures` fell as far as −3 for 0.1 to 0.5 s.

**A wrong guess.** By reading, we blamed packs that are [owed again](../availability/forgiven-on-a-withdrawn-claim.md) when the wiped server's claims are withdrawn. But with no value stored at all, it showed in 7 rejoins of 8.

**Cause.** A joint change of Raft's configuration swaps the new incarnation for the old. A voter whose checkpoint had that configuration called itself `recovering`, since after a restart it would need a majority of the previous voters too. Every voter takes such a checkpoint. But they all lack the same vote, which is one failure.

**Fix.** The newcomer counts as that failure, until every voter that is `up` has checkpointed the end of the change (`consensus/src/voter/joining.rs`). Another voter counts itself only if the newcomer is `up` too early, as after a restart or on the release before.

**Cost.** The newcomer is `up` as late as the last of the others was before.

**What stays.** A server that was away, and has yet to repair what it missed, does owe those packs again when another loses its disk. It counts as a failure of its own until it has them, as [the manual](../../../docs/monitoring.md#what-counts-as-a-failure) says.

**Tests.** `one_lost_disk_beside_a_server_that_was_away_counts_as_two_failures_at_most`, and in the simulator `a_voter_that_rejoins_is_the_only_failure_until_all_have_checkpointed_its_vote`.
