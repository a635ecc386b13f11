# A restore that got 507 kept the cluster full

A model that tested the fixes to restores found this.

**How it showed.** No rule freed any room, so the restore could never finish.

**Cause.** An unfinished restore stopped expiry in all buckets.

**Fix.** That now holds only while a snapshot is held, as a running restore's is. Afterwards only buckets with versions wait. A resumed restore writes again what has expired of its own work.

**Cost.** A cluster whose buckets with versions fill it must be given room by hand.

**Test.** `after_a_failed_restore_only_the_buckets_with_versions_stay_exempt_from_expiry`.
