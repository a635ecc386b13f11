# In a container, a graceful stop of HAProxy lost its front's spool

**Found by** a model that tested live video.

**How it showed.** A persistent ffmpeg had just finished, and the leader was paused. HAProxy exited at once, the container ended, and the stream lacked its end.

**Cause.** The front closed a connection that was owed no answers as soon as its client had gone, so HAProxy had nothing to wait for.

**Fix.** It keeps the connection until the writes are stored. A client that resets its connection still ends that wait.

Another tester then found the reverse: as a container's first process, the master adopts the front and may wait for it, while that waits for the master. So every stop ended in SIGKILL.
An adopted front now stops once the master has had no worker for a second.

**Cost.** A graceful stop lasts as long as an outage.

**Test.** “a graceful stop of haproxy waits for what its front has not stored” (since removed or renamed) and “haproxy ends although it adopts its front as a containers first process” (since removed or renamed).
