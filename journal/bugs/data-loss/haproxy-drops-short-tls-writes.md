# With TLS, HAProxy dropped most of ffmpeg's playlists

**Found by** a model that tested live video. No release had this.

**How it showed.** Of 24 streams over HTTPS, 14 to 23 had no playlist, or an early one.

**Cause.** To [pass connections on](../wrong-answers/balancer-drops-pipelined-writes.md), HAProxy takes each as TCP, and then switches to HTTP. That drops a request whose client is already known to have gone.
A plain socket's first read does not see the hang-up, but TLS reads on until it does.

**Fix.** With TLS, a connection that begins with a token's write is never switched. It goes to HAProxy's front, or else in plain text to HAProxy itself. That listener now also takes a connection only once it has bytes.

A request with `X-Forwarded-For` or `Via` was at first still switched, on the guess that a proxy waits for its answer. Of 40 such writes whose sender hung up, none was stored. They now take the same way.
Where HAProxy passes a connection to itself, it removes `X-Forwarded-For`: the servers may trust 127.0.0.1, and would then believe any address.

**Cost.** One more hop, also for the reads that a proxy later sends on that connection. Such a client waits through an outage, where it got 503. While the front is down, the servers see it as 127.0.0.1, and a process that is stopping can still drop its write.

**Tests.** `forwarded_writes_over_https_are_stored_though_their_sender_has_hung_up`, “a client cannot claim an address through haproxys bypass” (since removed or renamed) and
`short_writes_over_https_are_stored_though_their_encoder_has_hung_up`, whose burst also found [another loss](busy-haproxy-refuses-writes.md).
