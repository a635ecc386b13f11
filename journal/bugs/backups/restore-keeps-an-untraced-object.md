# A restore kept a deleted object as a recovered cluster's own write

A model that tested restores suspected this.

**How it showed.** An object was put after one head, and deleted in the history that a recovery lost. The log was trimmed before the next head. The restore named the object as kept, and exited with 0.

**Cause.** The head lacked the points at which the histories parted, so the restore took the earlier head for the fork, and all that followed for the cluster's own.

**Fix.** An object that only the cluster has, from within such a gap, is a conflict.

**Cost.** That restore needs an option.

**Test.** `an_object_that_a_trimmed_history_may_have_deleted_is_a_conflict_after_a_recovery`.
