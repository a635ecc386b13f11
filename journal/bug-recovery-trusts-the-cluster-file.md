# A recovery brings back a revoked key that is still in the cluster's file

**This is open.**

**How it shows.** The key in `cluster.json` is revoked over HTTP, or through another copy of the file, while one voter is away. The cluster has one set, and is then recovered from that voter. The key works again.

**Cause.** The recovery suspends every credential but that one, which the operator needs to confirm the others. Nothing that survives knows of the revocation.

**A fix** is to make `--new-key` the default. We have not done so, because every program that holds the old key would stop after any recovery, also when nothing was revoked. Suspending the old key beside a new one would let `key confirm` mend that.

**Test.** `a_key_that_was_revoked_elsewhere_does_not_come_back_through_the_cluster_file`, an expected failure.
