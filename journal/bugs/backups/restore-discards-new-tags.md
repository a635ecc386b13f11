# `restore --keep` removed a version whose tags the cluster had changed

The generated restores found this.

**How it showed.** The head's history had removed or replaced the value, and the cluster had tagged it. Or the cluster had undeleted it, by removing a marker that the head had removed too.

**Cause.** Neither counted as a change.

**Fix.** Both are conflicts. With a trimmed log, a version counts as unchanged only if it has no tags and no lock, or if a head in both histories has it exactly so.

**Cost.** With a trimmed log, the restore reads a second head's index. A value from which the cluster has only removed all tags is then replaced.

**Test.** `new_tags_on_a_value_that_the_head_has_replaced_are_a_conflict`, `random_restores_into_a_recovered_cluster_agree_with_the_model`.
