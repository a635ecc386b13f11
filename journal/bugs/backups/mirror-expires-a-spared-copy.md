# An expiry in the source deleted a newer value that the mirror had spared

**Found by** a model that tested the operator's tools. The source was on old disks, with a stale value and a rule that had been removed. The mirror left the copy's newer value, and then deleted it when the stale one expired.

**Cause.** Every delete in the log counted as a client's.

**Fix.** Until a copy that was not empty is first complete, an expiry deletes nothing there, unless `--overwrite` or `--delete-extra` is given. The expiry of a version or a marker never does, since it changes no value.

**Cost.** What expires in that time stays in the copy as an extra object, even if this mirror has copied it.

**Test.** `the_expiry_of_a_stale_value_leaves_the_newer_one_that_was_spared`.
