# At the end of a drain, the set's servers drop the requests that they have taken

**How it shows.** Clients keep writing through the servers of a set that is being drained, which pass their health checks to the end. When the set is removed the servers exit at once,
and the requests under way there get 503 or no answer. On SIGTERM a server would have finished them. Nothing that was acknowledged is lost.

**Cause.** The drain [waits for uploads that have packs in the set](drain-fails-long-uploads.md). It does not see those that the set's servers pass to other sets, those that have yet to fill a pack, or reads.

**What would not do.** Exiting as on SIGTERM would not help. The record that removes the set closes its servers' sessions in every set, and the voters stop sending them the state, so no write of theirs can commit after it.
Waiting for their guest sessions would never end while clients go on writing. The servers must first close their ports and finish, and the leader must wait for that, while the drain can still be cancelled.

**Fix.** A drain now has a closing phase (`node/src/closing.rs`). When the set is empty, the leader tells each of its servers to close, twice a second. The server fails its health checks, closes its port as at a stop, and answers yes once its last request has ended.
Only then does the leader remove the set. It waits 4 to 8 s for a server that does not answer, and ten minutes for one that is busy. A server that sees the drain called off opens its port again, once its requests have ended.

We first meant to put the phase in the catalog, with a record from each server. That would add a stored format, two records and a case to every match on phases. And the record would go on saying "closed" of a server that has restarted with its port open.
Asking needs no state that must survive anything.

**Cost.** A drain takes a second or two longer. A server that only the leader cannot reach is taken for dead, and drops its requests as before.

**Tests.** `a_drained_server_finishes_the_upload_that_it_is_receiving` in the simulator, with the flaw `RemoveUnclosed`, and `a_drained_server_closes_its_port_and_finishes_its_requests_unless_it_is_kept` with real servers.
