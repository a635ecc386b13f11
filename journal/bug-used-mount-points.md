# A set takes writes in old data directories beneath its mount points

**Open.**

**How it shows.** More than F servers of a set have each, at some time, run without the disk of their whole `data_dir`, and were repaired beneath the mount point. Then those disks are all late at once.
The servers rejoin from the directories that were left there, the set takes writes, and the mounts hide them.

**Cause.** Such a directory has a label, and [the note that would outdate it](bug-stale-label.md) is on the missing disk.

**What was considered.** A server could give up its label when it learns that it has had a later incarnation. But the real disks learn just that after any late mount of a whole set, which would then stay closed although nothing is lost.
The replicated state would have to say which incarnation was the last to write a label.

**Meanwhile,** empty the mount point after a server has run beneath it, or let the unit wait for the mount with `RequiresMountsFor=`.

**Test.** `new_values_avoid_late_data_directories_although_each_mount_point_has_been_used_before` is expected to fail.
