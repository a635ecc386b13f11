# A recovery passed over a voter whose disk gave a read error

**How it showed.** A voter had a bad sector inside a table of its index, or one read of its Raft log failed. `cluster recover` reported that it had no history, or only that of its checkpoint.
It would then have gone on from a voter that had less, and lost the writes in between, although the error might have passed.

**Cause.** A failed read had come to [count as damage](../availability/unreadable-index-stops-server.md), which is right only while other voters have everything. The recovery made an exception for each of its reads but two.

**Fix.** Those two fail the command as well. An operator who would rather do without such a disk moves its `index/` or `raft/` away.

**Cost.** None.

**Tests.** `a_recovery_does_not_pass_over_a_voter_with_a_bad_sector` and `a_recovery_does_not_pass_over_a_raft_log_that_fails_one_read`.

**Tried against it.** Opens and reads that fail at random, of any of a voter's files, gave the full report or an error: `a_recovery_does_not_pass_over_any_file_that_fails_to_open_or_to_be_read_once`.
