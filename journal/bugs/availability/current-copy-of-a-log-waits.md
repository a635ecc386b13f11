# A voter whose files were copied waits for dead voters, although the copy is current

**What holds now.** `move-data` moves a directory, and its voter waits for nobody. A copy that is made by hand counts as an old disk until it has caught up. The wait came with [the fix for copied logs](../data-loss/copied-log-overrules-late-voters.md).

**How it shows.** One voter of three is dead. Another is stopped, its data directory is copied to a new disk, and it is started there. Both voters that run are sound, so promise 4 says that they serve within 20 s, as they did at `678a4b7`.
They now wait until the third returns, or an operator runs `cluster go-on`, as `status` says. With a majority beside the copied voter nothing waits. Nothing is lost.

**Cause.** A voter can tell that its log is a copy, but not that the copy is current. So it recovers only through a leader, or with an answer from every voter.

**Why a bare copy still waits.** A current copy has the same bytes as an old one whose original went on to commit a write with the silent voter, so [no rule can tell them apart](../data-loss/copied-log-overrules-late-voters.md#what-no-rule-can-do).
A deadline would bring back the silent loss of that write. That is worse than a wait which says how to end it.

**Fix.** `move-data` holds the original's lock while it copies, and then removes the original's identity. Nothing can have gone on from that, so it records the new files as the originals.

**Cost.** A command.

**Tests.** `a_directory_that_move_data_has_moved_serves_while_another_voter_is_dead`, `move_data_does_not_vouch_for_a_copy_that_was_made_by_hand`, and in the simulator `a_majority_serves_in_time_although_one_of_its_logs_is_a_current_copy`.
