# `restore --keep` left an older value on top of the cluster's own

A model that tested the fixes to restores found this.

**How it showed.** It exited with 0, after an interrupted restore was finished with another head, or after a client had written meanwhile. With two equal versions, it failed falsely, and its repeat revived a removed one.

**Cause.** Another head's unfinished writes passed for the cluster's. The copy of a kept value had no condition. A restored version was paired with the oldest equal one.

**Fix.** No unfinished restore's write counts as the cluster's. The copy is conditional, and the final check fails if a restore's version lies on a newer one of a client's. Versions that the cluster never had are paired first.

**Cost.** None.

**Test.** `a_restore_that_is_finished_with_another_head_keeps_the_clusters_own_value`, `a_kept_value_is_not_copied_over_a_newer_one`, `a_removed_version_stays_away_although_the_head_has_an_equal_one`.
