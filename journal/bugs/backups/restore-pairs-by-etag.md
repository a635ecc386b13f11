# A restore left out a value because another had its ETag

A model that tested restores found this.

**How it showed.** An append or a version was absent, and not named.

**Cause.** They were paired by ETag.

**Fix.** Versions are compared by their bytes and headers, and only a restore's own appends count as renumbered. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `a_version_is_not_taken_for_another_with_its_md5` and `a_clients_append_does_not_pass_for_a_restored_one`.
