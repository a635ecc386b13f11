# Two mounts that share no locks let two stores work on one directory

**How it showed.** The `shares/` of `data_dir` was also a drive's, and every `flock` was granted, as it may be through NFS or FUSE. The two stores removed each other's files, and after `drive retire` all three servers stopped.

**Cause.** Only [a lock](one-directory-two-stores.md) showed that two paths were one directory.

**Fix.** Before a drive's store is opened, the server creates a file with a random name in its `shares/`, and looks for that in the data directory's. If it is there, the drive fails, and says why.

Two drives need no such test, since [a drive whose `shares/` is a link or a mount point is never used](bind-mount-between-drives.md).

**Cost.** One empty file is created and removed whenever a drive is opened.

**Test.** `a_drive_that_reaches_the_data_directorys_shares_is_refused_although_no_lock_shows_that`.
