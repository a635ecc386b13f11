# At the end of a drain, the set's servers drop the requests that they have taken

This bug is open.

**How it shows.** Clients keep writing through the servers of a set that is being drained, which pass their health checks to the end. When the set is removed the servers exit at once,
and the requests under way there get 503 or no answer. On SIGTERM a server would have finished them. Nothing that was acknowledged is lost.

**Cause.** The drain [waits for uploads that have packs in the set](bug-drain-fails-long-uploads.md). It does not see those that the set's servers pass to other sets, those that have yet to fill a pack, or reads.

**Why it is open.** Exiting as on SIGTERM would not help. The record that removes the set closes its servers' sessions in every set, and the voters stop sending them the state, so no write of theirs can commit after it.
Waiting for their guest sessions would never end while clients go on writing. The servers must first close their ports and finish, and the leader must wait for that, while the drain can still be cancelled.
That is a new step between the servers, and we have not tried it.

**What to do.** Take the set's servers out of your load balancer, or give clients other addresses, before you drain it.

**Test.** In the simulator, as an expected failure: `a_drained_server_finishes_the_upload_that_it_is_receiving`.
