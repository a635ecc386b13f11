# The machine's note is not written if shared memory is full

**Found by** a model that tested the operator's tools.

**How it showed.** Three voters booted on old disks, and served old values, although `SHARDWRIGHT_MACHINE_DIR` was set. Either `/dev/shm` was full, or the directory did not exist.

**Cause.** [The note](old-data-directories-empty-drives.md) was copied from the file in shared memory, and its errors were dropped.

**Fix.** The note gets the mark itself, and its directory is made.

**What remains.** A directory that cannot be written is only logged. Refusing to start would stop the rolling upgrade of a server that `f2a1a64e` ran so.

**Test.** `voters_that_cannot_write_to_shared_memory_know_old_directories_after_a_boot`. The harness no longer makes the directory.
