# `cluster recover` counted voters that could not start, and refused to do anything

**How it showed.** Two voters of three got back an old `index/` beside their present Raft logs. Neither could start on that, and `status` advised `cluster recover`.
That command said that all three could vote, and that there was nothing to recover. So the cluster stayed down.

**Cause.** A starting voter refuses an index that is older than the start of its Raft log, or [from before a recovery](old-index-after-recovery.md). The command checked each file only by itself.

**Fix.** Both use one check, and the command prints its reason under `can vote`.

**Cost.** None.

**Test.** `voters_that_cannot_start_on_their_indexes_do_not_stand_in_the_way_of_a_recovery`.
