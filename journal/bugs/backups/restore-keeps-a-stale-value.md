# The removal of an old version left a stale value current

A model that tested restores found this.

**How it showed.** A recovered cluster did not end with the head's newer value.

**Cause.** Any removal passed for a write to the key.

**Fix.** Only the removal of a newer version than the latest counts. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `a_recovered_cluster_has_not_written_a_key_by_removing_its_old_version`.
