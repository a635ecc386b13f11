# A restore deleted a bucket with acknowledged parts

A model that tested restores found this.

**How it showed.** The parts got 404.

**Cause.** A bucket without objects passed for unused.

**Fix.** Uploads and new settings count as use. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `a_bucket_with_an_upload_outlasts_its_deletion_in_the_lost_history`.
