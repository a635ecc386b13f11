# What a revived rule had expired was not restored

A model that tested restores found this.

**How it showed.** The restore kept the deletes, once the rule had gone again.

**Cause.** It guessed at expiries from today's rules.

**Fix.** It reads the line's cause. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `what_a_revived_rule_has_expired_is_a_conflict_after_the_rule_has_gone`.
