# A restore took an expiry on old disks for a later write

**How it showed.** A cluster was recovered from an old disk, and expired two objects by their old dates and rules. The head had a newer value for one, and no rule for the other. The restore kept both deletes, and exited with 0.
An object that the head had written again with the same bytes was left with its old date.

**Cause.** An expiry is a `delete` line like any other, and a recovered cluster keeps its own writes.

**Fix.** A delete is a conflict if a rule covers the key and the cluster has not had the head's write, or if the cluster's rule is shorter than the head's. A renewed object is written again.
It cannot tell if the rule has been removed from both by the time of the restore; the key is then named as kept. Marking expiries in the log would be exact, but changes its format.

**Test.** `an_expiry_on_old_disks_is_not_taken_for_a_later_write` and `an_object_that_was_renewed_with_the_same_bytes_does_not_keep_its_old_date`.
