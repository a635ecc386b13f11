# A restore left out a bucket's versions and locks

A model that tested restores found this.

**How it showed.** With `--keep`, a bucket that was configured otherwise got only current values.

**Cause.** It kept its lack of versioning with its other settings.

**Fix.** Such a bucket gets the versioning that the head needs. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `a_bucket_that_keeps_its_settings_still_gets_the_versions_and_their_locks`.
