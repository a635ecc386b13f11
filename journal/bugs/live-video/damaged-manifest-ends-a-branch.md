# The cure for damage failed if the newest manifest was damaged

A model that tested backups found this.

**How it showed.** After `run --full`, `prune` and `verify` both failed.

**Cause.** The run began a new branch, and the prune kept the old one's damaged end.

**Fix.** A run passes over a damaged head if the cluster has a point with the serial number and the position in that head's name. The last sound head must still be in its history.

**Cost.** None.

**Test.** `a_damaged_newest_manifest_is_cured_on_the_same_branch`.
