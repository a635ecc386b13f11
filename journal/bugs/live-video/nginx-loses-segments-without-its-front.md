# nginx lost segments when its front was stopped

**How it showed.** With a file printed with `--front`, the front got SIGTERM and was started again 2 s later. One upload got 502, and ffmpeg with `-http_persistent` stored 3 segments of 8.

**Cause.** nginx asks the front for its health before each upload, and the front closed its port between the two. And while the front was down, that check became a 500, after which nginx closes the client's connection. ffmpeg does not notice that.

**Fix.** A front that is told to stop first fails its health checks for 0.5 s, as a server does. A failed check now becomes a 403, which keeps the connection.

**Cost.** A front takes 0.5 s longer to stop.

**Test.** `health_checks_fail_before_the_port_closes`, and “a streamed upload outlives its server with no front or a dead one” (since removed or renamed).
