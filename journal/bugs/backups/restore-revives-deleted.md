# The restore brought back a key whose delete had been trimmed from the log

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** The mirror had been killed, or its state was lost. A key had been deleted since it was copied, and the log trimmed. The restore put it back, and exited with 0.

**Cause.** A key with no line since the copy's position counted as unchanged, although lines were missing.

**Fix.** It is unchanged only if no line is missing. Otherwise the restore names it and fails.

**Cost.** In that case the keys that only the copy has need `--overwrite`.

**Test.** `16c6663:restoring_last_nights_copy_keeps_the_newer_writes_that_a_recovery_has_kept`.
