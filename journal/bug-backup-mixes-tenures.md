# A restore gave a bucket's old objects to the key of its next owner

**How it showed.** A bucket was deleted and created again during a run, and a key was issued for it. The head had the old objects and the new key, which could read them after a restore.

**Cause.** Credentials were read at the run's end, so as to have the latest revocations.

**Fix.** They are also read just after the snapshot is taken, and later ones are left to the next head. A run that stalls between those two steps still has the gap; closing it needs the snapshot to record the keyring's revision.

**Test.** `credentials_for_a_bucket_that_is_made_again_during_a_run_do_not_open_the_old_one`.
