# A restore trimmed away the appends that it had just restored

A model that tested restores found this.

**How it showed.** A restore into a new cluster met damage, and was finished with a later head whose log had been trimmed. The cluster ended with no appends, not even a client's.

**Cause.** The restore trimmed to the head's position whenever any restore had skipped. But beyond the skip, positions are the cluster's own.

**Fix.** The plan decides the trim. It ends with the skipped positions, and before the first append that is the cluster's own.
A head of another branch may have another append at a skipped position, which got 412 for good. Its appends now get new positions.

**Cost.** The other branch's append stays.

**Test.** `a_restore_that_is_finished_with_a_later_head_trims_no_new_append`, `a_restore_is_finished_with_a_branch_that_has_another_append_at_one_position`.
