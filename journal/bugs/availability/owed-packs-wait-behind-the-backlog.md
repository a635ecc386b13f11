# A returned server counted only after its backlog, if another had died meanwhile

**Found by** a model, as a tester of the data path.

**How it showed.** Server 4 of 5 missed 73,000 packs, and server 3 was killed near the end of that. Server 4 returned, and after 30 s was still `recovering`, with 71,800 packs to repair.

**The cause.** The dead server never vouched for its last packs, so those could not be forgiven, nor could any before them. A round of repair takes the 32,768 most urgent packs, oldest first, and put the owed ones first only among those.
Also, an owed pack that was held at the level of repair was not fetched up to its floor again, once that had failed.

**The fix.** A full round also takes the newest owed packs that it has left out (`core/src/prune/planner/mod.rs`). The failed pack is tried again, unless it was found to be lost.

We did not put the newest owed packs first in every round. A server that has lost its disk owes them all, and must begin with the least protected. One that is short of room must keep its order.

**The cost.** A look at up to `upkeep_packs` more packs in each full round.

**The tests.** `one_round_lets_a_returned_server_count_again_although_it_has_missed_many_rounds_of_packs` and `an_owed_pack_that_has_left_the_backlog_is_tried_again_after_a_failure`.
