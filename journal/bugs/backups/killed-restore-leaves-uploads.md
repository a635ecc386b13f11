# A killed restore left uploads, and each resumption added a version

A model that tested restores found this.

**How it showed.** The uploads stayed, and counted against quotas. A kept value was copied once more by each run.

**Cause.** A restore's writes looked like anybody's.

**Fix.** The cluster notes an attempt's uploads and positions, and aborts the uploads when it closes the attempt. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `a_resumed_restore_leaves_no_unfinished_upload` and `a_resumed_restore_copies_a_kept_value_only_once`.
