# One damaged page, and nothing was restored

A model that tested restores found this.

**How it showed.** Even `--allow-missing` gave nothing.

**Cause.** Reading the index failed at the first damage.

**Fix.** With that option, all that is listed after the damage is restored. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `what_is_listed_after_a_damaged_page_is_restored_and_nothing_is_deleted`.
