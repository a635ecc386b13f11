# A key that waited for a name got an earlier head's bucket

**Found by** a model that tested the fixes to restores. A bucket had been deleted, and the next customer had a key for its name. A new cluster got the newest head and then an earlier one, and that key read the first customer's versions.

**Cause.** Owners were compared only for a bucket that the cluster had.

**Fix.** In a cluster that has had another head, a missing bucket is a conflict if a credential that this head lacks waits for its name. `--keep` leaves it out, and `--overwrite` creates it.

**Cost.** That takes an option even if the credential is the same customer's.

**Test.** `a_key_that_waits_for_a_name_does_not_get_an_earlier_heads_bucket`.
