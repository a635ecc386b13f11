# The restore can miss that the voters were resumed before the recovery

**Fixed** by [backups](../../decisions/backups.md), which replace the mirror's restore. A hash chain does help after all, once the backup keeps its values. The key is a conflict, and nothing is changed.

**How it shows.** All voters are resumed from snapshots with their memory, and take writes under the same leader. Before anybody has restored the cluster, and before any election, it goes through `cluster recover` too.
A key was written in both histories. The restore gives it the copy's value, which is the older, and exits with 0.

**Cause.** The two histories have the same epochs. A pin shows that the cluster lacks the mirror's last mark, but so does any cluster that has lost writes.

**What was tried.** [Comparing the lines of the two logs](restore-misses-an-early-parting.md), which is in use. It fails if the mirror passed those positions in a gap or before its first listing,
if the recovered log has been trimmed, or if the only lines that differ are the survivor's doubtful ones. To decide nothing in all those cases would refuse many an ordinary restore, which looks just the same.
A hash chain would not help, since the mirror would need its value at the place where the survivor stopped, and that has gone with the lines.

**Test.** `a_restore_keeps_the_writes_of_voters_that_went_back_and_were_then_recovered`.
