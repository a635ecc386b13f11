# A test of snapshots got none

**Found by** one run of the suite in three: `a_server_that_fills_during_a_snapshot_waits_and_says_why` failed.

**How it showed.** The wiped server said that it waited for room for a checkpoint, and not for a snapshot. That was true: its log shows that it had applied the entries from the first on.

**Cause.** The set-up killed it about a second after the cluster's start. By reading, the others had then not heard of any checkpoint of its, and so kept their whole logs for it. The failure was not reproduced.

**Fix.** The set-up first waits until the cluster has settled, and no archive is left. The assertions are the same. No second model has read this.
