# A head's rules removed its locked versions during a restore

A model that tested restores found this.

**How it showed.** The restore exited with 0, without them.

**Cause.** The rules were set first, and the locks last.

**Fix.** No version expires while a restore is unfinished, and the result is compared with the whole head. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `nothing_expires_until_the_restore_has_ended` and `a_restore_fails_if_what_it_did_not_have_to_write_differs_in_the_end`.
