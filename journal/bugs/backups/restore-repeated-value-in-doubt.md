# The restore passed over a repeated value whose position the recovery was in doubt about

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** In review, and then with real servers. A key was set to `on`, `off` and `on` while another key held the mirror's position back. The last write was acknowledged and copied, but the survivor had a write that never committed at its position.
The restore kept `off` and exited with 0, so the guide's next command would have overwritten the only `on`. The same held if the recovery undid the last write because its bytes were gone.

**Cause.** A value that the key had had before counted as newer only if its note was from the position at which the survivor's log ended, or later. But [the lines just before that are in doubt too](restore-trusts-doubtful-lines.md).

**Fix.** It is also newer if its note is from among those lines, after the copy's position, and is not of a write that still stands in the cluster. If the log has been trimmed, the restore cannot tell, and says so.

**Cost.** None.

**Test.** `16c6663:a_repeated_value_is_restored_if_the_recovery_has_undone_its_line_or_has_another_there`, and `16c6663:a_repeated_value_is_not_restored_if_the_cluster_has_its_write_and_a_later_one` for the other side.
