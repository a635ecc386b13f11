# The restore took a lost write for an old one, if old disks had once had its value

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** In review, and then in a test. A key was put and deleted, the disks were copied, and the key was put again with the same bytes. Once the old disks were back, the restore left the key out and exited with 0.
The guide's next command would have deleted its only copy. It was the same for an overwrite, and after any loss if the state directory was gone.

**Cause.** A value that the cluster's log shows as replaced was taken for old. [The mirror's notes](restore-guesses-from-copy.md) were asked only after a recovery.

**Fix.** Unless the mirror has followed the cluster as it is now, that value is old only if its note has the position of that very line. Otherwise the key is named, and the restore fails.

**Cost.** Without the state directory, every key that has been overwritten since it was copied is named, even if the log is whole.

**Test.** `16c6663:a_restore_does_not_take_a_lost_write_for_an_old_one_because_old_disks_once_had_its_value`.
