# A whole restore undoes a delete that followed a killed stage

**Found by** a model that tested the operator's tools. `f2a1a64e` has it too.

**How it showed.** `restore --only` was killed, a client deleted a key that it had brought, and the log was trimmed. A whole `restore --keep` then brought the key back, with status 0.

**Cause.** A restore asked what a trim may hide only of its own unfinished attempts, and not of those with another mark.

**Fix.** It counts the positions and the surviving values of all unfinished restores. If some are missing, it doubts the buckets of those stages, or all if it cannot name them.
At first a stage's losses also counted against the resumed whole restore's other buckets, which a model that tested the fix found. Those go by that restore's own values again.

**Cost.** What such a stage had not yet written is left out too, with status 1.

**Test.** `a_delete_after_a_killed_part_stays_and_casts_no_doubt_on_other_buckets`.
