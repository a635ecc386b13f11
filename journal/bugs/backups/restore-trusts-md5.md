# A restore took a lost value for the one before, if the two had one MD5

**How it showed.** A key was overwritten with bytes that were made to have the same MD5, and a recovery lost that write. The restore left the older value in the cluster, and exited with 0.

**Cause.** Two objects with the same ETag and headers counted as the same.

**Fix.** An object is restored in any case if the mirror's notes say that it came from a lost write.

**Cost.** Lost writes that changed nothing are restored too.

**Test.** `a_restore_brings_back_a_lost_value_that_has_the_md5_of_the_one_before`.
