# A recovery can give a position to a second write

**Open in part.** It takes the loss of more than F voters for good. Readers of the log are now told; the rest cannot be fixed without losing acknowledged appends.

**How it shows.** A leader logs a write X at position P, and dies before it is committed. The others go on, and acknowledge Y at P. Their disks are then lost, and `cluster recover` goes on from the old leader.
The log now has X at P, and its `recover` line said that writes were lost only from P+1 on. So a reader that had seen Y kept it, and never saw X.

**Cause.** The recovery applies [the survivor's uncommitted tail](bug-recovery-applies-dead-entry.md) before it skips positions.

**Why the tail keeps its positions.** The survivor's disk is the same in two histories: the one above, and the usual one, in which X was committed and acknowledged at P just before all voters died. A position is an append's only name.
If X moved, then in the usual history an acknowledged append that the survivor has would get 410, and the recovery promises to keep it. If X stays, then in the other history P has had two writes. No rule is right in both, and we chose not to lose data.

Only the writes before the disaster could avoid that choice. If every new leader skipped more positions than a tail can hold, Y would never get P. But then every election would leave a gap in the log, which we promise that none does.

**What was fixed.** The `recover` line has `doubtful_from`, the position of the tail's first write. Every reader of the whole log passes that line, and reads again from there. A reader of appends alone sees no such line, and must be told by the operator.

**Cost.** A new kind of row in the log's history, which only a recovery writes.

**Test.** `a_recovery_tells_the_logs_readers_from_which_position_its_lines_may_have_changed`. Its last check, that the position is not reused, is expected to fail.
