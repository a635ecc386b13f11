# The mirror overwrote a lost write that had replaced an object in parts

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** In a drill, with another kind of store. The state directory was put back with the cluster's disks. A key's noted value had two parts, and its lost write was a whole object. The mirror replaced the only copy of that, and exited with 0.

**Cause.** [To compare the bytes](mirror-overwrites-for-unknown-etags.md), the mirror asked for the sizes of the noted parts. The first was the whole object, so it took the store for one that gives no parts, and let the ETag pass.

**Fix.** A store gives no parts only if it refuses the first, or answers the second for the whole object too.

**Cost.** A store that joins an upload's parts into one, says so, and gives it an ETag of its own, stops a mirror that has to replace such an object before it has caught up. None is known.

**Test.** `16c6663:an_old_state_destroys_no_whole_object_that_has_replaced_one_in_parts`.
