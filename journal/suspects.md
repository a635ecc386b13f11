# Suspects

Things that were once seen, or found by reading, and what became of each.

## The mirror, recovery and operators' commands

| suspect | verdict |
|---|---|
| A quoted or empty `If-None-Match` lets a PUT overwrite. | [A bug](bug-unparsed-if-none-match.md), fixed. |
| 200,000 keys that cannot be copied stop the mirror from reading the log. | [A bug](bug-mirror-bad-key-holds-others.md), fixed. |
| A late `drain` undoes a `keep`. | The client's own repeat did, which was [a bug](bug-repeated-trim.md). A drain that got no answer may still land late, as any write may. The command says so, and a drain loses nothing. |
| Two values with one MD5 are taken for the same. | A bug in [the mirror](bug-mirror-trusts-md5.md), in [its restore](bug-restore-trusts-md5.md) and in [repeated appends](bug-repeat-trusts-md5.md), all fixed. A first listing still goes by ETags, as `If-Match` does. |
| A copy in parts is not checked against its ETag. | [A bug](bug-mirror-unchecked-parts.md), fixed. |
| The example's cache serves private objects. | [A bug](bug-example-caches-private-objects.md), fixed. |
| A failed `get` truncates the target of a link. | [A bug](bug-get-through-link.md), fixed. |
| The destination carries out a write over 30 s late. | [It cannot](bug-mirror-late-write.md) in a cluster. Another store can, and the mirror now [puts that right](bug-mirror-very-late-write.md). |
| After `cluster recover`, old voters go on serving. | Only a majority of them that has its old configuration and reaches no recovered server. Nothing that such servers can see differs from a partition with F voters away, in which they must serve. So no rule can stop them. Either piece of news does: `a_majority_of_old_voters_is_fenced_by_the_servers_that_it_meets`, `old_disks_that_meet_nobody_are_fenced_by_their_configuration`. |
| After `cluster recover`, revoked keys come back. | Only if the revocation is among the writes that the survivor lacks, and no other disk holds the keyring. The runbook has the step of revoking again. |
| Voters that were all formatted serve as an empty cluster beside a set that has data. | [A bug](bug-fork-drops-guest-values.md), fixed: they halt at that set's first poll. Until it reaches them they are a new cluster, since their files name no other set. The set never follows them. |
| `cluster up` deletes a directory that has `unborn`. | [A bug](bug-cluster-up-deleted-used-directories.md), fixed. |
| Nobody fences a set's dead gateways if its first server reaches no voter. | [A bug](bug-repair-waits-for-idle-server.md), fixed. |
| A huge `cache_bytes` aborts a server. | [A bug](bug-tuning-repeated-appends.md), fixed. |
| Two copies of `prod/` give two sets one id. | [A bug](bug-two-sets-with-one-id.md), fixed. |
| A server that rejoined on the side of a fork that is given up never recovers. | [A bug](bug-given-up-incarnation.md), fixed. |
