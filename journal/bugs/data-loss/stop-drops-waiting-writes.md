# A stop drops the writes that wait at the limit on connections

**Found by** a model, as a tester.

**How it showed.** After one SIGTERM in an outage, 129 of ffmpeg's 200 segments were stored. The front exited with 0, and logged no failure.

**Cause.** A closing port took from the kernel's queue only as many connections as the limit had room for, and the rest were reset. Servers close with the same code.

**Fix.** Once new clients are refused, the port takes each waiting connection as room comes, until the queue is empty. The 5 s in which a connection may begin further writes count from when it is taken, and do not apply if its client has hung up.

**Cost.** A stop lasts until those writes are stored.

**Test.** `a_stop_stores_the_writes_that_wait_at_the_limit_on_connections`.
