# Writes were acknowledged into a Raft log that had been overwritten with an older copy

**How it showed.** `cp` wrote an older copy over the log of each running server. The next writes got 200. After a restart every log had a bad frame, and nothing could be read.

**Cause.** `cp` keeps the inode, so the check of the name passed. The log went on at its old offset, beyond a gap that a restart does not cross. Segments of shares are not affected, since their scan skips a gap.

**Fix.** Before each append, and again after its sync, the log reads the header of its previous frame. If that is not there the log is damaged, and the voter acknowledges nothing and restarts.
The entries that `cp` itself destroyed are those of an [old disk](../../decisions/old-disks.md).

**Cost.** Two small reads from the page cache for each commit. We have not measured them.

**Test.** `nothing_is_committed_to_a_log_that_an_older_copy_has_been_written_into`.
