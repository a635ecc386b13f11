# Voters took values in old data directories until they had caught up

**How it showed.** The data directories of three voters had been copied to new disks, which were mounted over the originals. Later two of those disks were late.
In the half second before the set closed it acknowledged up to 46 values, and the mounts hid them all.

**Cause.** A voter compares [its label](used-mount-points.md) with its own state, and takes shares before it has caught up. Beneath a mount point that state is as old as the label, and agrees with it.

**Fix.** A voter says in its pings that its label is unchecked, until it has caught up. While more than F servers have no label or an unchecked one, those take no shares of new packs. The gateway tries again, as after any refusal.
Nor does an unchecked label count among the F+1 that let another server write a new one.

**What no rule can tell.** If the voters that answer are all on their originals, no state that they can reach knows of the copies. That is [more than F old disks](../../decisions/old-disks.md).

**Cost.** After more than F voters have restarted together, the first values wait until all but F of them have applied the log. Pings have one more field.

**Test.** `voters_on_the_originals_of_their_data_directories_lose_no_values_while_they_catch_up`.

**Tried against it.** It failed if those voters [did not hear each other](old-voters-unheard.md), or [repaired a value afterwards](pruned-for-hidden-shares.md). And it made values [wait for the pack table](../availability/values-wait-for-pack-table.md).
