# One customer's batch deletes failed others' writes, and deposed leaders

**Found by** a model, as a tester, on real servers.

**How it showed.** 64 threads sent DeleteObjects of 1,000 keys to nine servers with links of 100 Mbit/s. Half of an encoder's segments got 503, and one server saw nine new leaders in 40 s. Empty puts with long keys and headers did the same.

**Cause.** These writes passed only a fixed budget of memory. The leader sends each record to every voter, so its link had many seconds of them, and other writes and heartbeats waited behind those.

**Fix.** `admission/records.rs` admits such records by what they cost the leader's link. Empty puts also count in the limiter now. The encoder then lost nothing, its median was 0.17 s, and no leader fell. [The decision](../../decisions/escaped-work.md) has the figures.

**Cost.** On a paced link a gateway has fewer batch deletes in flight: of 1,000 keys, one among 25 voters at 1 Gbit/s, where it had 12. That slows a parallel delete through one gateway, above all with slow disks or distant voters.
The first record of every gateway is admitted at once, and [one record that is too large for the link](large-record-deposes-leaders.md) is still sent whole.

**Test.** `a_flood_of_batch_deletes_is_shed_and_harms_no_write` and `a_flood_of_empty_values_is_shed_and_fails_no_health_check` in `sim/src/scenarios/floods.rs`.
