# A restore that got 507 kept the cluster full

A model that tested the fixes to restores found this.

**How it showed.** No rule freed any room, so the restore could never finish.

**Cause.** An unfinished restore stopped expiry in all buckets.

**Fix.** That now holds only while a snapshot is held, as a running restore's is. Afterwards only buckets with versions wait. A resumed restore writes again what has expired of its own work.

Those must wait: their versions may lack their locks, and an old one may be current. `status` was silent about it, and now says that a restore is unfinished.

**Cost.** A cluster whose buckets with versions fill it must be given room by hand.

**Test.** `after_a_failed_restore_only_the_buckets_with_versions_stay_exempt_from_expiry`, `every_server_says_that_a_restore_is_unfinished`.
