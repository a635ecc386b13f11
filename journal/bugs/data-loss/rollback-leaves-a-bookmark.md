# After going back to the last release, an old snapshot lost a write

**Replaced.** Now that [the servers run only at levels 12 and 13](../../decisions/two-levels.md), an old directory loses its bookmark once, as it is stamped, and a remount costs nothing. The rest of this entry is from before that.

**Found by** a model that tested the fix of [an old snapshot beside a late voter](../backups/old-snapshot-and-late-voter.md).

**How it showed.** A voter went back to the last release, and a snapshot of its disk was taken at that moment. Later it was given the snapshot and this release again, without a boot. It made a bare majority with a voter that had been away, and a write was lost.

**Cause.** The last release does not move [the bookmark](../../decisions/bookmarks.md), so the bookmark still matched the snapshot.

**Fix.** The bookmark also describes its directory: the inode and ctime of `identity`, and the number of the file system's entry in `/sys/fs`, which ext4 and XFS get anew at each mount. Below level 12, where the last release can still run, it counts only for that directory.
No snapshot comes back without a new mount or new files. Trusting no bookmark below level 12 would have been simpler, but a cluster with F servers down would then stop whenever a process restarts.

**Cost.** Until `cluster upgrade`, mounting the disk again or changing the files' owner counts as a boot. File systems that roll back while mounted, such as ZFS, are not covered, and not supported.

**Test.** Now `a_bookmark_from_level_11_vouches_for_no_disk`.
