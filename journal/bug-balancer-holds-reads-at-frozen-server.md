# Behind a balancer, reads wait at a frozen server

**Found by** a model that gathered what this journal admits.

**How it showed.** A read of an object that is no segment or playlist waits until its client gives up, if it was sent before the balancer left that server out.

**Cause.** A GET may wait five minutes for its key, so silence shows nothing to nginx. HAProxy can end all of a server's requests, but that would also cut long downloads from one that is stopping.

**Fix.** It is open. A front asks a silent server for its health, and turns to another.

**Cost.** None yet.

**Test.** `a_read_of_any_object_leaves_a_frozen_server`, an expected failure.
