# A clone has its own certificate authority

**What holds now.** `cluster clone` writes the files of a second cluster for a copy of the data. The servers of the two refuse each other in the handshake.

**The problem.** The runbook for a drill said to copy the directories, and to change every address by hand. [Remembered addresses](../bugs/data-loss/a-copy-joined-the-original.md) were dealt with, but one configured address that was missed joined the
copy to its original, since both had the same certificates.

**The options.** A new cluster id would also keep the disks apart, but it salts every block's checksum, so all data would have to be rewritten. A second id in the handshake would need a new field on the wire and on disk, and could be missed like an address.
A new CA needs no change to the server. The certificates keep their versions, because the copied catalog would otherwise shut out every machine that had ever been replaced.

The command refuses ports and directories of the original. It copies the data only if that lies with the cluster's files, since it cannot reach other machines.

**What is left.** Access keys and tokens are in the data, so they work in both. A copy that is made by hand, with its certificates, is still a second machine with the same id. The rules for remembered addresses stay for that.

**Tests.** `a_clone_has_the_values_and_cannot_join_the_original`, `a_clone_of_cluster_up_runs_beside_the_original` and `a_clone_is_never_given_the_directories_of_the_original`.

## Tried by hand

On a killed set of three, a clone had every acknowledged write, and none that the original took beside it. Two voters served after `move-data` with the third dead. Both commands refused a running original and a target that held files.
