# A key that may only add destroyed an undecided write, and quotas ignored one

**Found by** a model that followed the runbooks. After a recovery, such a key overwrote one of the survivor's last writes. A bucket with a quota of one object ended with two.

**Cause.** Both checks looked only at what had been replayed.

**Fix.** From level 12 that put gets 503, and undecided writes count towards the quota.

**Cost.** An undecided overwrite counts beside the value that it will free.

**Test.** `an_undecided_write_is_safe_from_a_key_that_may_only_add_and_counts_towards_the_quota`.
