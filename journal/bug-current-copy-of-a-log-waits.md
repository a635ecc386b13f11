# A voter whose files were copied waits for dead voters, although the copy is current

**This is open.** It came with [the fix for copied logs](bug-copied-log-overrules-late-voters.md).

**How it shows.** One voter of three is dead. Another is stopped, its data directory is copied to a new disk, and it is started there. Both voters that run are sound, so promise 4 says that they serve within 20 s, as they did at `678a4b7`.
They now wait until the third returns, or an operator removes `raft-births`, as `status` says. With a majority beside the copied voter nothing waits. Nothing is lost.

**Cause.** A voter can tell that its log is a copy, but not that the copy is current. So it recovers only through a leader, or with an answer from every voter.

**Why it stays.** A current copy has the same bytes as an old one whose original went on to commit a write with the silent voter, so [no rule can tell them apart](bug-copied-log-overrules-late-voters.md#what-no-rule-can-do).
A deadline would bring back the silent loss of that write. That is worse than a wait which says how to end it.

**Cost.** None, since nothing has changed.

**Test.** `a_majority_serves_in_time_although_one_of_its_logs_is_a_current_copy`, an expected failure.
