# A drive was retired into the mount point of a disk that was late

**How it showed.** Three servers started without the disks of their `shares/`, and each one's only drive was retired. All said `retired`. The drives were destroyed and the disks mounted, and 48 of 48 objects were lost.

**Cause.** With no other drive, shares move to `shares/`. [Its label](late-mount-hides-writes.md) kept new values out of a mount point, but not old ones that were being moved.

**Fix.** No copy is dropped in favour of one in a `shares/` whose label is missing or unchecked. The drive stays `retiring`, and `status` says why.

**Cost.** A server with a new disk finishes retiring its last drive only once it has been repaired, and so has its label.

**Test.** `a_drive_is_not_retired_into_the_mount_point_of_a_disk_that_is_late`.
