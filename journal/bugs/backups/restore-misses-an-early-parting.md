# The restore missed that two histories parted before the recovery

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** All of a cluster's disks went back to old copies, and it took writes. Before anybody had restored it, it went through `cluster recover` too. A key was written in both histories.
The restore gave it the copy's value, which was the older, or repeated the older delete, and exited with 0. In 360 random drills against a model, this showed in 11 of the 83 that had both disasters.

**Cause.** The restore took the recovered history for the beginning of the one that the mirror had followed, unless it found [a sign](restore-after-a-better-disk.md) against that.
There may be none if the mirror passed all the positions at which the two differ in one step, as a nightly run does.

**Fix.** It asks for proof. Old disks elect a leader of their own, and so begin [an epoch](../../decisions/divergence.md) that the mirror's history never had. The cluster now [lists its epochs](../../../docs/ordered-log.md#marks),
and the mirror saves that list whenever its mark is in a new one, so it knows even the leaders that came and went between two runs. If the recovered cluster lacks the mirror's last mark, its last epoch must be in that list.
Otherwise the restore makes no use of the copy's position, and names the keys that differ. Neither a gap nor a trim hides an epoch.

Voters that are resumed with their memory keep their leader. So the mirror also notes a hash of each line with a key that it reads, and the recovered log must have no other in its place. [That needs the lines](restore-misses-a-resumed-source.md).

**Cost.** The answer about a history, to clients and between servers, has a list of up to 1,025 epochs; usually it has one. The state directory has a new file, and about 20 bytes more of notes for each write. After a loss, the restore reads the log once more.

Keys are named, although the disaster was an ordinary one, if the survivor ends with a leader that committed nothing while others went on, or had been away for 500 elections.
So they are if the mirror of an earlier version was ahead of the survivor, and had taken no mark under its last leader. One run of this version makes up for that.

**Test.** `16c6663:a_restore_keeps_such_a_write_although_the_mirror_noted_nothing_where_the_histories_differ`, `16c6663:a_restore_keeps_the_writes_of_voters_that_were_resumed_and_then_recovered`,
and for the ordinary disaster `16c6663:a_restore_decides_although_the_survivors_leader_came_and_went_between_two_runs`.
