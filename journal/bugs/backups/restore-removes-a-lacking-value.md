# A restore removed a value that the head only lacked

A model that tested the fixes to restores found this.

**How it showed.** A set was down during a run. Once the bucket had versioning, `restore --keep` removed the only copy. Without versioning it could never finish.

**Cause.** The plan knew only of lacking versions, and the final check of nothing that was lacking.

**Fix.** Both know of all.

**Cost.** None.

**Test.** `a_value_that_the_head_lacks_stays_and_is_no_difference`.
