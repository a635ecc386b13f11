# A revoked admin key worked again after a recovery

**Found by** a model that tried out the limits which the documents admitted. `revocations/` had been put back from an older copy.

**Cause.** A list could not be told from its copy.

**Fix.** A list records when its file was created, and each id is also added to a file outside.

After a snapshot of the whole device, every file is as in a cluster whose key was never revoked. So each id is also added to a file in the machine's memory, and each list has a random line that is written there once.
A list proves something only while that line is still in memory. After a boot the device may have gone back unseen, so the recovery makes a new key, unless `trust_disks_after_boot` is set.

**What remains.** An operator who removes every trace of a fork, `era` too, leaves nothing to go by. Nor does a boot onto a snapshot from before this release first ran.

**Cost.** A directory that has been copied, or whose machine has booted since it was made, gets a new admin key at its recovery, as any cluster on several machines does. A fork there must be settled by a recovery.

**Test.** `lists_of_revocations_that_were_put_back_from_an_older_copy_prove_nothing` and `lists_of_revocations_that_go_back_with_their_device_prove_nothing`.
