# The search moved values to a smaller set

**Found by** a model that tested the operator's tools. After a recovery, the values of a set of five were in the voters' set of three.

**Cause.** The leader wrote what it found into its own set.

**Fix.** A value that is found in a larger set is written there.

**Cost.** The search needs room in that set.

**Test.** `the_search_waits_for_a_set_that_the_lost_history_added_and_leaves_its_values_there`.
