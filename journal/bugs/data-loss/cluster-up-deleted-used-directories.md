# `cluster up` deleted the data of a cluster whose creation had been interrupted

**How it showed.** It was found by reading. If `cluster up` was interrupted while it created a cluster, and the servers were then run by hand, the next `cluster up` deleted
their directories. It did so even if it then failed because those servers had its ports.

**The cause.** The marker `unborn` was taken to mean that no server had ever run.

**The fix.** A server removes that marker when it starts. `cluster up` checks the ports first, and deletes nothing if a directory has a file that only a running server writes,
which covers markers that earlier releases have left. That costs nothing.

**The test.** `an_interrupted_creation_is_not_redone_once_its_servers_have_run`.
