# A restore made a later private bucket public

A model that tested restores found this.

**How it showed.** With `--keep`, a new bucket got the policy and the rules of the deleted one whose name it had.

**Cause.** A blank configuration passed for one that was only behind.

**Fix.** Nothing is behind in a cluster that has been through the head, nor is a bucket that may have been deleted since the fork. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `a_later_bucket_of_the_same_name_stays_private`.
