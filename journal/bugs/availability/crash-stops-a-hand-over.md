# With `wait_for_all_voters`, one crash in a hand-over stopped the cluster

**Found by** a model that tested the operator's tools. No read succeeded while that heir was dead.

**Cause.** An heir begins as a restarted voter.

**Fix.** A voter whose [bookmark](../../decisions/bookmarks.md) shows that it has never been in a term has forgotten nothing, so the setting does not hold it.

**Cost.** None while the machines stay up. After a boot the setting holds as before.

**Test.** `new_voters_that_are_set_to_wait_for_all_do_not_wait_for_one_that_dies_in_the_hand_over`.
