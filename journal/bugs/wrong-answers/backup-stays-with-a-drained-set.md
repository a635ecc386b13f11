# A running backup or mirror stayed with a set that had been drained

**How it showed.** After a cluster had replaced its only set, `backup run --every` made no more heads, and a mirror copied nothing. Both only logged that they were trying again.

**Cause.** They read their addresses once. Only `front` followed the cluster.

**Fix.** The front's logic is now the client library's (`client/src/membership.rs`): it reads `cluster.json` every second, and asks for the status every five. A `Roster` gives the result to all the clients of a backup or a mirror, also for `--to-cluster`.

Unlike the front, such a client has no health checks, and takes 10 s to give up on an address that it has no route to. So it gets the servers that only the status names once one of them has answered and the listed ones have not, or are being drained.
It never gets them if no listed address is a server's own, since whoever names a balancer or a tunnel does not want it bypassed.

**Cost.** One request for the status every 5 s.

**Test.** `a_backup_and_a_mirror_follow_the_cluster_to_a_set_that_they_were_never_told_of`.
