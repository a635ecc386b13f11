# The restore guessed from the copy what the mirror had done

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** It deleted the cluster's objects that the destination had lost, if the recovery had lost at least as many writes. And it missed a lost write that gave a key a value that it had had before, which the guide's next command then overwrote. Both exited with 0.

**Cause.** A missing key looks like a delete, and a value that is written again looks like the old one.

**Fix.** The mirror notes each write before it makes it, with the value's position (`mirror/src/trail.rs`). The restore deletes only what the mirror is known to have deleted. It tells equal values apart by the position, and names the key if the notes do not reach back far enough.

**Cost.** One line in a file for each write, up to 128 MiB in all, [synced before the write](mirror-notes-not-synced.md). With older deletes, `--restore --delete-extra` deletes nothing and fails.

**Test.** `16c6663:a_restore_does_not_take_a_copy_that_has_lost_objects_for_deletes` and `16c6663:a_restore_brings_back_a_lost_write_of_a_value_that_its_key_had_had_before`.
