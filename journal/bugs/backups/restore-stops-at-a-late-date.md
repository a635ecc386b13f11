# One retention date stopped every restore

A model that tested restores found this.

**How it showed.** No lock was set.

**Cause.** The end of the year 9999 had been rounded up to a date that cannot be written.

**Fix.** The restore clamps it, and a refused lock stops no other. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `a_retention_until_the_end_of_time_is_restored`.
