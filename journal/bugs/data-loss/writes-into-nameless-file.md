# Writes were acknowledged into a file that had lost its name

**How it showed.** Each segment, or each file of the Raft log, was replaced by an identical copy, as rsync does. The next writes got 200, and were gone after a restart. With the log, positions were given out again.

**Cause.** The writers keep their descriptors, and a restart goes by names. Nothing checked that the two still led to the same file.

**Fix.** The check is in `OsDisk`, below the shares, the Raft log, the index, the archive and the notes. It follows every sync, precedes every open and close, and is made of all open files each second and before the process ends.

- If the file was replaced, its bytes are copied back under the name, and all its handles move to the copy. The other version is kept beside it, unless it [can only be an earlier state](slow-restore-undone.md).
- If it was removed while it was being written, its bytes are saved as `NAME.displaced-1`. The name stays free, since a server should not undo a removal.
- If it was removed or moved away, or another was mounted over it, the sync fails. The share store begins a new segment, and a voter restarts and checks its directory.
- A copy may be renamed just after its original was closed. So the last 8 files that were written on each disk stay open.

In two cases an older copy that is renamed over a file still destroys the newer bytes. Both are the restoring of an [old disk](../../decisions/old-disks.md), and count as one of the F failures:

- **Nothing has the file open.** The rename itself frees the bytes, with no step of the server's. The disk is just what it would be had the server been stopped for it. A running server sees that the segment has changed, and has its shares repaired.
- **The process is killed before it looks.** It has acknowledged nothing in that file since the rename, because a sync would have looked. So renaming and then killing leaves the same disk and the same acknowledgements as killing and then renaming.

A second hard link to every file would survive both, but not `cp`, `rsync --delete` or a restored snapshot, which put the same old disk back. It would also double the size of most copies of a directory, so we did not add one.

**Cost.** One `stat` for each sync, open and close, one each second for each open file, and 8 descriptors for each disk. We have not measured the effect on throughput. Writes to a file wait while it is copied.

**Tests.** `no_write_is_acknowledged_into_a_segment_that_has_lost_its_name`, `no_write_is_acknowledged_into_a_raft_log_that_has_lost_its_name`, `writes_outlast_an_older_copy_that_is_renamed_just_before_the_server_stops`,
`an_idle_server_soon_saves_the_writes_that_an_older_copy_lacks`, `an_older_copy_over_a_closed_segment_is_noticed_without_a_read`, and those in `crates/store/src/os_disk/tests.rs`.

**Tried against it.** Every segment and every file of the log and the index was replaced by a copy three times over, on all servers and under writes. Nothing was lost in the restart that followed.
