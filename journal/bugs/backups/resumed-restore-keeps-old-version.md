# A resumed restore took its own removals for the cluster's

**How it showed.** A cluster was recovered from old disks, and a restore into it was killed and run again. That exited with 0, but 4 keys of 30 had other current values than after a restore that was not killed. One had been deleted in the head.

**Cause.** A restore first removes the versions that the head's history has removed, such as a null version that was overwritten while versioning was suspended. The second attempt found those removals in the log, after the recovery. So it took the keys for the cluster's own, and kept their older values on top.
New tags on a null version had the same effect.

**Fix.** A removal since the restore began counts only if the key lacks a version that both histories had, since a restore removes none of those.

**Cost.** None.

**Test.** `a_resumed_restore_tells_its_own_removals_from_those_of_a_recovered_cluster`.
