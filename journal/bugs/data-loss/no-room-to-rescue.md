# A file that was replaced on a full disk was lost with the process

**How it showed.** An older copy was renamed over a file that the server had open, on a disk with no room for a further copy. The server [kept the file open](failed-rescue-closes-file.md), but its newer bytes went when it was stopped.

**Cause.** The rescue needed room for the file twice: Linux cannot give a name to an inode that has lost its last.

**Fix.** A file without a name is no more durable than memory. So the server copies it into memory, closes it, and writes the copy into the blocks that this frees.

**What cannot be fixed.** A disk may take no byte even then, as when another program takes whatever is freed. The server keeps the bytes and tries each second, and acknowledges nothing more into that file.
It [does not end by itself](ended-with-unsaved-file.md) meanwhile. If it is killed first, there has been no moment at which that disk could have stored them. The disk is then what the rename made it, an [old disk](../../decisions/old-disks.md), as it would be had the server been stopped for the rename.

**Cost.** The memory for one file on each disk, 32 MiB for a usual segment, while it is being saved.

**Test.** `writes_outlast_an_older_copy_on_a_disk_that_has_no_room_for_a_second`.

**Tried against it.** On file systems that were really full, an older copy was renamed over the open segment of every server of a set, and they were stopped at once, or 3 s later. Each saved its file, and nothing was lost.
