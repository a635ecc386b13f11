# A set took writes in old data directories beneath its mount points

**How it showed.** More than F servers of a set had each, at some time, run without the disk of their whole `data_dir`, and were repaired beneath the mount point. Then those disks were all late at once.
The servers rejoined from the directories that were left there, the set took writes, and the mounts hid them. The same happened after the directories had been copied to new disks, which were mounted over the originals.

**Cause.** Such a directory has a label, and [the note that would outdate it](stale-label.md) is on the missing disk. Nothing in a directory can say that another has been used since.

**Fix.** The replicated state says so. At each start, a server that has the newest label gives it a higher number, and records that with a `Label` record before it counts as `up`. A label with a lower number counts as none.
A server without a label records nothing. So the real disks are still current after a whole set has started without them, which is why the incarnation could not serve as that number.
A server outside the first set now waits for a linearizable view of the state before it takes shares. A voter does not, but [counts its label as unchecked](old-voters-trust-their-labels.md) until it has caught up.

**What no rule can tell.** If directories are copied and the very next start is on the originals, those are the current ones, and the copies are old disks. The set closes when they are mounted.

**Cost.**

- Format: a new record, and version 8 of the cluster metadata's row. Earlier rows and labels are read as they are.
- Each start takes one more record and three syncs, and a server is `up` about half a second later.
- A server outside the first set does not finish starting while the voters have no leader.
- If more than F servers of a set are put back from copies that predate their last starts, the set needs `cluster reopen`, even if nothing was written since. So it does after `format` on more than F servers that have run before.

**Tests.** `new_values_avoid_late_data_directories_although_each_mount_point_has_been_used_before`, `new_values_avoid_the_originals_of_data_directories_that_have_moved_to_new_disks` and
`new_values_avoid_the_originals_of_shares_that_have_moved_to_new_disks`.

**Tried against it.** Under writes, one to three of a set of three had their data directories or their `shares/` late, some sixty times, over mount points that were empty, used or the originals of copies, and also after an upgrade from both earlier formats.
The disks were mounted in random orders, under running servers and stopped ones, and all servers were killed at random moments of their starts. Nothing was lost, and no set stayed closed.
Servers also came up on disks with no free byte, and a set closed on its old directories after a `cluster recover` whose source had missed its last labels.
