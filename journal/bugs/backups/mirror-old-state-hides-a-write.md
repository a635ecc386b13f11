# An old state directory can still hide a lost write

**Fixed** by [backups](../../decisions/backups.md), which have no state directory. A source that has gone back begins a new branch, and the lost write stays in the old one. A mirror's copy is no longer relied on to keep it.

**How it shows.** The mirror's state directory is put back from the same backup as the cluster's disks. The mirror, or the guide's restore, then gives up a lost write and exits with 0, if:

- the copy is in another kind of store, or the state is from an earlier version, and the write repeated the value that had last been copied. In another store it must have been made within 20 minutes of the backup. So it is for any value if the notes do not cover its key, or if the store will not give the bytes or parts that [they are compared with](mirror-overwrites-for-unknown-etags.md), and has not been seen to keep such ETags;
- the key was being copied when the backup was made, or had been since a key that could not be copied began to hold the position back;
- or the write was a delete.

**Cause.** The copy then holds just what it would if the state were current, and nothing had been lost.

**What was tried.** [Holding each object against the notes](mirror-trusts-old-state.md), which covers the rest. With less slack, a store whose clock is a little ahead would stop every mirror.

**Test.** `a_source_that_has_gone_back_begins_a_branch_and_the_lost_writes_stay`.
