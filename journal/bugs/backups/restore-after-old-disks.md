# The restore did nothing for a cluster whose disks were old copies

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** The mirror stopped, and advised `--restore`. That restored nothing and exited with 0. The guide's next command then deleted and overwrote the only copies of the lost writes.

**Cause.** The restore took a cluster that had not been through `cluster recover` for one that had lost no writes.

**Fix.** It checks that the log still has the last line that the mirror read. If not, it brings back the keys that only the copy has. It names those that differ and fails, since nothing tells an old value from one that was written after the disks came back.

**Cost.** Those keys need `--overwrite`. So do keys that differ in a cluster that was never recovered, if the mirror's state is lost and the log does not decide.

**Test.** `16c6663:a_restore_brings_back_what_old_copies_of_the_disks_lack`.
