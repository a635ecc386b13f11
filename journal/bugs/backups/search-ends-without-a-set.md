# The search ended without a set that the lost history had added

**Found by** a model that tested the operator's tools. All values had been drained into the new set. `give-up` was accepted before that set had joined again, and destroyed them.

**Cause.** The search knew only the sets of the recovered index.

**Fix.** The plan names the sets of the cluster's directory, and the recovery adds those that the index lacks.

**Cost.** The search waits for those sets too.

**Test.** `the_search_waits_for_a_set_that_the_lost_history_added_and_leaves_its_values_there`.
