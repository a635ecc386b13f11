# Old versions expired late, or never

A model that tested versions found it.

**How it showed.** A version that became current again, because the newer one was removed, stayed for 50 s under a rule of 30 s. And while versioning was suspended, the version under a key that kept being overwritten never expired.

**Cause.** A run of keys was next scanned when what it had at the last scan was due. Replacing the null version made the one under it current for an instant, which began its time as a noncurrent one anew.

**Fix.** Buckets with versions are scanned as often as rules with tags are. From level 12 on, the version under a replaced null version keeps its time.

**Cost.** Such a bucket's keys are read once a day, or ten times in a lifetime of seconds.

**Test.** `an_old_version_that_becomes_current_again_expires_within_a_tenth_of_its_lifetime`, `an_old_version_expires_although_the_null_version_over_it_is_replaced_again_and_again`.
