# A revoked admin key worked again after a recovery

**Found by** a model that tried out the limits which the documents admitted. `revocations/` had been put back from an older copy.

**Cause.** A list could not be told from its copy.

**Fix.** A list records when its file was created, and each id is also added to a file outside.

**What remains.** After a snapshot of the whole device, every file is as in a cluster whose key was never revoked, so that needs `--new-key`. The same holds if an operator removes every trace of a fork, `era` too.
A new key at every recovery would end the first, but it would lock out every client of a cluster in one directory, whose key we promise to keep.

**Cost.** A copied directory gets a new admin key at its recovery.

**Test.** `lists_of_revocations_that_were_put_back_from_an_older_copy_prove_nothing`. `lists_of_revocations_that_go_back_with_their_device_prove_nothing` is expected to fail.
