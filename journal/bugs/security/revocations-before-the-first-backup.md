# Keys that were revoked before the first backup work again after a restore

**Found by** a model that tested the operator's tools. A key was revoked, and the cluster then got its first head. It went back to older disks, or was recovered from a voter that had been down. The restore exited with 0, and the key read the objects that it had brought back.

**Cause.** A cluster remembered a revoked key only once it had been backed up, and a head's revocations are those rows. To the restore, a key that only the cluster has was the cluster's own. The test then showed the same for tokens, whose signing key is dropped with the last of them.

**Fix.** From level 14 every revocation is remembered. Nothing can bring back the earlier ones, so the restore looks for their effect. They matter only if the two histories share no point, since each point is later than the first backup.
A key of such a cluster that the head lacks was either revoked in the head's history, or issued after the two parted. Keys have no position, so the dates decide: one that is older than the head is a conflict. `--overwrite` revokes it, `--keep` keeps it, and both name it.

Suspending it would be gentler, but voters below level 14 have no record that suspends a key, and old disks are at such a level.

**Cost.** One row for each revoked key, for good, also in a cluster without backups. After a fork from before the first backup, a key that the kept side issued before the head is a conflict too.

**What remains.** For revocations below level 14, the dates are the issuing server's and the backup's. A key that is dated after the head passes for a later one.
At first the head's date was always the store's. A tester copied a backup, which renewed that, and `--overwrite` revoked newer keys. A head now has its own date. For one of an earlier release in a copied backup, read the conflicts first.

**Test.** `a_revocation_from_before_the_first_head_is_made_again` and `a_key_that_was_revoked_before_the_first_head_below_level_14_is_a_conflict`.
