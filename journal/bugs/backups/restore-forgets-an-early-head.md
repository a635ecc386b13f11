# An earlier head revived trimmed appends and erased versions

A model that tested restores found this.

**How it showed.** They were written again, with no conflict.

**Cause.** The cluster had forgotten the head's point, which passed for never having had it.

**Fix.** A later head of the same cluster proves the fork. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `a_head_whose_point_is_forgotten_revives_no_append_and_no_version`.
