# The mirror called a copy complete whose own disks were old

**How it showed.** A destination cluster was put back from old copies of its disks. Objects that had been deleted since were in the copy again, and `--once` exited with 0. Keys that had gone back were noticed only
when their turn came to be sampled, and a restore took them for as new as the mirror's position.

**Cause.** The destination was known by its id, which old disks have too.

**Fix.** The mirror keeps [a mark](../../../docs/ordered-log.md#marks) of a destination that is a cluster, and renews it every five seconds and when it stops. It stops if the history does not continue from that, and a restore refuses.

**Cost.** One request every five seconds. Disks from the last five seconds before a mirror was killed are still noticed only by sampling, as is any loss in another kind of store.

**Test.** `a_copy_whose_own_disks_are_old_is_not_called_complete`.
