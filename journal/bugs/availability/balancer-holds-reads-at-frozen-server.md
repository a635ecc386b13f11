# Behind a balancer, reads wait at a frozen server

**Found by** a model that gathered what this journal admits.

**How it showed.** A read of an object that is no segment or playlist waits until its client gives up, if it was sent before the balancer left that server out.

**Cause.** A GET may wait five minutes for its key, so silence shows nothing to nginx. HAProxy can end all of a server's requests, but that would also cut long downloads from one that is stopping.

**Fix.** It is open. A front asks a silent server for its health, and turns to another. We tried these, with one server of three frozen:

| | reads of 30 answered in 8 s | downloads of 9 that outlast a pause of 3 s |
|---|---|---|
| HAProxy, nginx | 20, 21 | 9, 9 |
| each, treating every read as a segment's | 30, 30 | 6, 6 |
| HAProxy, passing a connection that begins with such a read to its own front | 30 | 9 |

The second trades a wait for broken downloads. The third works, but misses reads that follow another request, and puts nearly all S3 traffic through a process that nothing restarts and that does not spread a crowd. We kept neither.

**Cost.** None yet.

**Test.** `a_read_of_any_object_leaves_a_frozen_server`, an expected failure.
