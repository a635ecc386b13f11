# After a trim, a restore undid the cluster's changes

A model that tested restores found this.

**How it showed.** With `--keep`, old tags, removed versions and deleted buckets came back.

**Cause.** A missing line passed for no change.

**Fix.** One function answers yes, no or unknown, and unknown is a conflict. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `random_restores_into_a_cluster_that_has_gone_on_agree_with_the_model`.
