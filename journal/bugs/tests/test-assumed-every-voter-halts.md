# A test assumed that every voter halts at a fork

**How it showed.** CI failed once in `a_server_that_rejoined_in_a_history_that_was_given_up_rejoins_again`, which could not remove a voter's file `diverged`.
With two copies of it and its neighbour on one core, 9 of 72 failed so.

**Cause.** The tests waited until each voter's `status` spoke of the fork, and took that to mean that each had halted. But a voter that has committed no part of either history does not halt.
It only repeats that another has, and has no such file. The runbook made the same assumption.

**Fix.** The tests also wait until a majority have halted, require the file on a majority, and remove it where it is. The runbook says that a voter may have none. The servers are unchanged.

**Cost.** None.

**Test.** That one, and `a_set_that_missed_the_runbook_keeps_its_shares_and_waits_while_the_voters_serve`. Under the same conditions, none of 144 failed.
