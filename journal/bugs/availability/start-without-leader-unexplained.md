# A server that waited for a leader said only that it was starting

**How it showed.** A server outside the first set was restarted while the voters had no leader. Its `status` and its `health` said `this server is starting` for as long as that lasted, and nothing pointed to the voters.

**Cause.** Such a server [waits for a linearizable view](../data-loss/used-mount-points.md) of the state, and that wait had no message.

**Fix.** The message says that it needs a voter that knows of a leader.

**Cost.** None.

**Test.** `a_server_that_cannot_start_without_a_leader_says_so`.
