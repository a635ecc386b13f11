# Runs built on a head whose parent had been pruned

A model that read the documents for admitted gaps found this.

**How it showed.** A branch was dropped under a run, which was killed just after its manifest. Later runs exited with 0, and none of their heads could be restored.

**Cause.** Only the killed run would have noticed the prune.

**Fix.** A receipt is written only once the store lists the head, and no floor hides its parent. A run makes that check for a parent with no receipt, and copies everything if it fails.

**Cost.** None.

**Test.** `a_head_that_was_built_on_a_dropped_branch_by_a_killed_run_is_not_continued`, `a_run_fails_if_the_store_does_not_show_the_head_that_it_has_taken`.
