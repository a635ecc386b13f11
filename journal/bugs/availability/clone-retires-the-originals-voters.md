# A move of the voters in a clone stops the original at its next restart

**Found by** a model that tested the operator's tools. A clone ran on the original's machines, with the same `SHARDWRIGHT_MACHINE_DIR`, and its voters were moved. After a clean restart the original elected no leader, and `status` blamed its disks.

**Cause.** A server's stub was named after its cluster's id, which a clone keeps. So the original's voters read the clone's resignations as their own. The two also spent each other's tickets, and a clone could clear the resignations of a removed set.

**Fix.** `cluster clone` gives the clone's configurations a random id, which is in the names of its stubs and bookmarks. An address would not have done, since a second clone has the first one's. The command no longer removes bookmarks, and a second clone needs no `go-on`.

**Cost.** An earlier release does not read a new clone's files. To rehearse an upgrade, clone with the release that the servers run.

**What remains.** A clone that an earlier release has made has no id.

**Test.** `a_move_of_a_clones_voters_does_not_retire_the_originals`.
