# A recovery brings back a revoked key that is still in the cluster's file

**How it showed.** The key in `cluster.json` was revoked over HTTP, or through another copy of the file, while one voter was away. The cluster had one set, and was then recovered from that voter. The key worked again.

**Cause.** The recovery kept that key unless it saw a sign of a revocation. But the survivor's disk is the same whether or not there was one.

**Fix.** The burden of proof is reversed: the file gets a new key, and the old one is suspended, unless it was certainly never revoked. The proof must lie outside the lost disks. A server whose data lies in the cluster's directory
syncs each key's id to `revocations/ID` there before it proposes the revocation, or a restore that has one. If every server has a list and none names the key, it stays. A survivor that has no record of format 11 proves nothing, since earlier releases kept no lists.
The two former signs are deleted: a note that `key revoke` left in the file, and asking the other sets.

| option | why not |
|---|---|
| Always a new key | Every script that reads `cluster.json` once would stop after a recovery, also on one machine, where the truth can be known. |
| A revocation waits for every voter | A leaked key could not be revoked while one server is down. |
| Lists beside the configuration that a server was started with | A server that runs from a copy of that file would leave its first list stale. |
| Lists on each of several machines | The machines that matter are the ones that are lost. |

**Costs.** On several machines, programs with the operator's old key wait for `key confirm`, like all others. A revocation that was refused is listed too, and causes a needless new key.

**A second look** found that a deleted list was begun again by its server, and then trusted. Now `lists-begun` names the servers that have had one, and a list that is begun again says that it is incomplete.
A whole directory that is put back from a snapshot cannot be noticed: every byte that the command can read is then the same as if it had been stopped at the snapshot, when the key was good. A plain start from it revives the key just as well.

**Tests.** `lists_of_revocations_that_were_deleted_and_begun_again_prove_nothing`, `a_key_that_a_restore_revoked_does_not_come_back_through_the_cluster_file`, `a_key_that_was_revoked_elsewhere_does_not_come_back_through_the_cluster_file`, `without_every_servers_list_of_revocations_the_operators_key_waits_to_be_confirmed`.
