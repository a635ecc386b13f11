# Rotating the CA from an old copy of the directory shut out a set

**How it showed.** A set had been added from another copy of `prod/`. All four steps exited with 0, and that set was then `down`. A copy from before an earlier rotation passed `trust` too,
and the runbook's next command would have put the retired CA back on every server.

**The cause.** The steps asked only the servers of their own `cluster.json`, and `trust` and a repeated step asked nobody.

**The fix.** Every step, and `renew`, fetches the status, and refuses if the cluster has a server or a machine that the directory lacks. Each server also says which authorities it trusts, and
the directory must have those, or be one step ahead (`cli/src/server/cluster/deployment.rs`). Sets that have been removed are not waited for.

**The cost.** A metric. The steps that wait for all servers need a leader, unless they get `--force`.

**The test.** `a_directory_that_has_missed_a_rotation_or_a_set_is_refused`.
