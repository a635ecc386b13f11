# The shares of abandoned volumes kept a set full for ten seconds

**Found by** the simulator: `SCENARIO=5:1` of `a_set_with_unequal_disks_takes_about_as_much_again_as_is_deleted`. One of 40 seeds failed, and none of 40 on an earlier build with the same rules.

**How it showed.** After 4% of the values had been deleted and compacted, the set refused every write for ten more seconds. Each large server was 4 KB short of room, and held 42 KB that belonged to no pack.

**Cause.** On nearly full disks a third of the volumes are abandoned. Their shares [stay until the voters have agreed on a later state](../wrong-answers/outvoted-write-is-freed.md).
The voters compared every five seconds, at an index that the leader guesses. Compaction writes in bursts, so a guess can be wrong, and then that comparison finds nothing. Here no agreement came from 41.8 s to 56.3 s.
The pace of repair, the choice of rows and interleaving were suspected first. The same run had its room back as soon as the agreement came.

**Fix.** While the leader's set refuses writes and has applied entries since the last agreement, the next comparison follows after 0.3 s, as it does under load. The rule for freeing is unchanged.

**Limits.** A pause of five seconds that has begun is not cut short. The leader looks only at its own set, so another set that is full alone still waits for the usual comparisons.

**Test.** That scenario.
