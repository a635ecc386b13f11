# The restore can miss that two histories parted before the recovery

**This is open.**

**How it shows.** All of a cluster's disks go back to old copies, and it takes writes. Before anybody has restored it, it goes through `cluster recover` too. A key was written in both histories.
The restore gives it the copy's value, which is the older, or repeats the older delete, and exits with 0. In 360 random drills against a model, this showed in 11 of the 83 that had both disasters.

**Cause.** It looks just like an ordinary recovery, in which the copy's value is from a lost write. [The signs](bug-restore-after-a-better-disk.md) are marks and notes from the positions at which the two histories differ.
There may be none if the mirror passed all those positions in one step, as a nightly run does. Nor do the survivor's last writes give any, since those may never have been committed.

**What was tried.** Those signs, which cover the other cases. The rest was tried on paper only:

| way | what is wrong with it |
|---|---|
| Note a hash of every line that is read. | The mirror reads no lines in a gap or before its first listing. |
| Decide nothing if the leader changed between the mirror's marks. | An ordinary disaster changes the leader too, so most restores of a nightly copy would decide nothing. |
| Compare times. | A wrong clock would then decide. |

**Test.** `a_restore_keeps_such_a_write_although_the_mirror_noted_nothing_where_the_histories_differ`, an expected failure.
