# A restore destroyed the cluster's null versions

A model that tested restores found this.

**How it showed.** They were gone after `--overwrite --delete-extra`.

**Cause.** Under suspended versioning, its writes replaced them.

**Fix.** A restore's write always adds a version. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `the_null_versions_of_a_suspended_bucket_stay`.
