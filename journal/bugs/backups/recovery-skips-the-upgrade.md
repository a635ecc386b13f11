# A recovery skipped the steps that begin format 11

**Found by** a model that tested the operator's tools. A bucket's key could read the log of a former bucket of that name.

**Cause.** `begin_generation` set the format itself.

**Fix.** It calls `enter_format`.

**Cost.** None.

**Test.** `a_recovery_before_the_upgrade_tells_a_bucket_from_a_former_one`.
