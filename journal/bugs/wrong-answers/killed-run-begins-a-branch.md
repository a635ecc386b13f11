# A healthy cluster began a new branch

A model that tested backups found this.

**How it showed.** Of two runs at once, the later was killed. After a trim, the next run continued no head.

**Cause.** The second snapshot's landmark replaced the first one's, since both had one parent.

**Fix.** A snapshot's id names its series, which passes from head to head. At level 12 the cluster remembers a series' open snapshots, and the four that ended last.
Grouping them by parent was rejected, since two backups of an idle cluster have the same one.

**Cost.** Up to 256 landmarks in place of 64.

**Test.** `a_killed_run_does_not_make_the_cluster_forget_the_head_of_another`, `a_series_keeps_its_last_few_landmarks_and_takes_none_from_another`.
