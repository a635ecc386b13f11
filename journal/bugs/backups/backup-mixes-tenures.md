# A restore gave a bucket's old objects to the key of its next owner

**How it showed.** A bucket was deleted and created again during a run, and a key was issued for it. The head had the old objects and the new key, which could read them after a restore.

**Cause.** Credentials were read at the run's end, so as to have the latest revocations.

**Fix.** They are also read just after the snapshot is taken, and later ones are left to the next head. The gap between those two steps was [closed later](backup-reads-later-credentials.md).

**Test.** `credentials_for_a_bucket_that_is_made_again_during_a_run_do_not_open_the_old_one`.
