# A token that old disks have forgotten outlives its bucket

A model that tested the fixes to restores found this. It is still open until a restore is run.

**How it showed.** All voters went back to old disks, and a bucket's name then passed on. A token from the lost history read and wrote the new bucket, even after `restore --keep`.

**Cause.** A token passes on its signature, unless its number is revoked. Deleting a bucket revokes only the numbers that the cluster has listed for it. The restore spared a number that the cluster had given out again.

**Fix.** The restore revokes that number, and says that the cluster's own token goes with it. `cluster recover` already revokes all numbers that may have been lost.
A cluster that does not know that it has gone back cannot tell such a token from its own of the same number: neither names more than the bucket's name. That takes a new form of token, which was not tried.

**Cost.** The cluster's token of the same number must be issued again.

**Test.** `a_token_that_old_disks_have_forgotten_ends_with_its_bucket`.
