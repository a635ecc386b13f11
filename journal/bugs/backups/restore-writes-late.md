# A restore's writes landed after its end

A model that tested restores found this.

**How it showed.** Requests that a cut link or a pause had held up undid later writes, also those of a second restore.

**Cause.** Their only guard was a condition that could come true again.

**Fix.** The state machine refuses the writes of any attempt but the open one. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `a_restore_that_was_overtaken_undoes_no_later_write`.
