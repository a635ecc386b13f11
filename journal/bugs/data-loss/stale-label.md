# A label that was left beneath a mount point vouched for a late disk

**How it showed.** Each server of a set had once started without the disk of its `shares/`, one at a time. Each was repaired, and had its disk mounted again. Later all the disks were late at once. The set took writes, and the mounts hid them.

**Cause.** A server that is repaired [labels what it has](late-mount-hides-writes.md), and that label stays beneath the mount point.

**Fix.** Each such label has a higher number than the last, in its name. The note `labelled` in the data directory has the newest number, and an older label counts as none. So has the replicated state, in case [the whole data directory is late](used-mount-points.md).

**Cost.** A new note. A disk that returns after its server was repaired without it counts as a failure until it is repaired itself. If more than F return at once, the set needs `cluster reopen`.

**Test.** `new_values_avoid_late_shares_although_each_mount_point_has_been_used_before`.
