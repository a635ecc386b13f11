# The restore took any value that it did not know for a lost write

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** In a drill. A key had an object in the copy from before the mirror, or one with an ETag of the store's own. The mirror was killed, the key was given a newer value, and the cluster was recovered with that.
`mirror --restore` put the copy's older value over it, and exited with 0. It did the same with objects that others had put into the copy, and it brought back deleted keys.

**Cause.** It reasoned that a value which the log does not have must be from after the log's end.

**Fix.** It overwrites a value, or undoes a delete, only if the mirror's last note of the key has the copy's ETag, and is of a later write than the cluster's, or the cluster's is one that may never have been committed and that the mirror has passed without seeing. Otherwise it names the key, leaves it alone, and fails.
Deletes already needed a note. A value whose bytes are gone is still replaced by whatever the copy has.

**Cost.** More keys need an operator's decision: those that differ if the store has ETags or headers of its own, or the state is old or from a version that kept no notes, and one whose last noted write was never made.

**Test.** `16c6663:a_restore_does_not_take_an_object_from_before_the_mirror_for_a_lost_write`, `16c6663:a_restore_keeps_a_newer_value_although_the_store_has_its_own_etags_and_gives_no_parts` and `16c6663:a_restore_does_not_take_what_others_have_put_into_the_copy_for_lost_writes`.
