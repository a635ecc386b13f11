# A voter that reached only one peer passed `health`

**How it showed.** Its PUTs timed out, and a load balancer went on using it.

**The cause.** One peer is enough to reach the leader, and only subscribers checked that they reach a majority of their set, which storing a value needs.

**The fix.** Every server checks that, from the same report as its `status`, which now has the same problem.

**The cost.** Such a voter fails `health` although it could still answer a listing or a delete.

**The test.** `a_voter_that_reaches_only_one_peer_fails_health`.
