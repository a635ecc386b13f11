# A command's write landed after the command had ended

A model that tested the commands found it.

**How it showed.** Behind a cut link, `bucket expire` took effect again after `bucket keep`, and a rewind's deletes after the next rewind. `rm --version-id` denied a version that its own first attempt had removed. A rewind also took two values with one MD5 for the same.

**Cause.** The client repeated a write without settling the first attempt, under a condition on contents that could come true again.

**Fix.** [The client gives each write an id,](../../decisions/settled-writes.md) and repeats it or calls it off.

**Cost.** An id for each write. It needs level 12.

**Test.** `a_late_attempt_of_bucket_expire_does_not_undo_bucket_keep`, `a_late_delete_of_a_rewind_does_not_undo_the_next_rewind`, `rm_reports_the_version_that_its_unanswered_attempt_has_removed`, `a_rewind_tells_two_values_with_one_md5_apart`.
