# A revoked admin key worked again after a recovery

**Found by** a model that tried out the limits which the documents admitted. `revocations/` had been put back from an older copy.

**Cause.** A list could not be told from its copy.

**Fix.** A list records when its file was created, and each id is also added to a file outside. A snapshot of the whole device still needs `--new-key`.

**Cost.** A copied directory gets a new admin key at its recovery.

**Test.** `lists_of_revocations_that_were_put_back_from_an_older_copy_prove_nothing`.
