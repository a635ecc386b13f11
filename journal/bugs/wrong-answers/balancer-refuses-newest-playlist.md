# Behind a balancer, an encoder's newest playlist was refused, or replaced by an older one

**How it showed.** With no fault, ffmpeg's final manifest got 409, and the stream never ended for its viewers. It had been sent just after the version before it.

**Cause.** [The order of playlists](balancer-reorders-playlists.md) was the order of the balancer's timestamps. Those have whole milliseconds, and each of its threads or workers reads the clock
when it gets to run. Of 900 writes sent in bursts on a busy machine, HAProxy dated 121 before the one that they followed, and nginx 29. A third to a half had the same date as that one, and could land in either order.

**Fix.** The printed configurations have one thread or worker, and add its count of requests to the id. A playlist is dated when its head arrives, and HAProxy accepts a connection only then. Of the same 900, none is out of order.
Neither program can tell when the kernel received a request, so nothing restores the order once several threads have taken them.

**Cost.** A balancer uses one core, and nginx holds 8,000 requests in all, where it held 4,000 for each core. More takes several balancers. Each remembered id has about 12 more bytes.

**Tests.** `the_last_of_a_burst_of_playlists_is_the_one_that_stays` with both programs, and `a_late_copy_of_a_write_changes_nothing_even_after_a_restart`.
