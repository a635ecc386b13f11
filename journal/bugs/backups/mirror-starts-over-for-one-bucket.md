# Starting over for one bucket gave up the copies of the others

**How it showed.** In review, and then in a test. After a recovery, one bucket was restored, and the mirror was told to start over for that one. The usual command, for all buckets and with `--delete-extra`, then deleted the only copies of another bucket's lost writes.

**Cause.** Only a mirror without any progress stopped for a recovered source and a copy that was not empty.

**Fix.** It makes that check for every copy that it has not begun. A review showed the same loss with old disks, where the source shows no recovery.
So the state also keeps the names of the copies that were left out when it started over.

**Cost.** Adding a bucket whose copy has objects takes `--start-over`, if the source has ever been recovered, or that bucket was left out so.

**Test.** `starting_over_for_one_bucket_after_a_recovery_does_not_give_up_the_copy_of_another` and `starting_over_for_one_bucket_on_old_disks_does_not_give_up_the_copy_of_another`.
