# On a full btrfs, one election spent the whole ballast

**How it showed.** Reads got 503 after an election on full disks, until room was made.

**Cause.** The Raft log counts on overwriting the blocks that it has, and on getting more by shortening the ballast. Btrfs copies on write, and frees only whole extents.

**Fix.** `format` and `move-data` refuse to put a voter's data directory on btrfs, and a voter that runs there logs a warning. `cluster up` still works there, since it is for trying things on whatever a laptop has.
Turning off copying on write for these files was not tried: any snapshot turns it on again, and btrfs can also run out of room for metadata alone, which no ballast reserves.

**Cost.** Other file systems that copy on write, such as ZFS, have not been tried and are not refused.

**Test.** `a_voter_is_not_formatted_on_btrfs`.
