# Under systemd, every restart counted as a boot

**Found by** a model that read the unit while it fixed recovery. One that followed the runbooks found it too, and showed the wait by deleting the file itself. Neither ran systemd.

**Cause.** `RemoveIPC=yes` has systemd delete the user's files in `/dev/shm` when the service stops, and [the bookmark](../../decisions/bookmarks.md) is one. With F voters down, one more restart would have needed `cluster go-on`.

**Fix.** The unit no longer has that line.

**Cost.** A file of 48 bytes stays until the next boot.

**Test.** `the_unit_lets_a_bookmark_outlast_its_process`, which only reads the unit.
