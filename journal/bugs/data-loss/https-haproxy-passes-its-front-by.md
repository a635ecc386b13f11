# With HTTPS servers, HAProxy passed its front by in an outage and at its start

**Found by** a model that tested live video, and by the model that mended the balancers.

**How it showed.** Most servers were down for 45 s, and 15 of ffmpeg's segments were lost. After a reload in a shorter outage, all were lost until it ended.
Of 40 writes that were pipelined before the front had started, one was stored. None of the lost writes was acknowledged.

**Cause.** A front verifies a certificate by the server's address, and HAProxy by a name. A front that cannot verify the servers must get no write, so HAProxy checked the cluster's health through it, and did not wait for it to start.
That check also fails in an outage, which is what the front is for.

**Fix.** The front tells the two apart itself. It opens its port only once it has verified a server. After that it fails its check only while no server answers and it has rejected a certificate.
So HAProxy checks it in the same way with and without HTTPS, and waits for it at its start.

At first it also waited after each reload. A model that tested live video found that with certificates that lack addresses, this held writes for 5 s, and an older picture stayed.
With HTTPS, a reload now does not wait, since a front that has started outlasts it. The printer of the file could not decide that: certificates may change later.

Giving the front HAProxy's name to verify would not do, since OpenSSL accepts some certificates that rustls does not.

**Cost.** A front that is started while no server answers takes no write until one does. If it cannot verify the servers, a connection that needs it in the first 5 s after HAProxy's start waits for 5 s, and [later writes can pass it](balancer-reorders-writes.md).

**Tests.** “haproxys front passes its check in an outage of https servers” (since removed or renamed) and “haproxy keeps pipelined writes for a starting front of https servers” (since removed or renamed).
What the old check did is kept by “haproxy gives no write to a starting front that cannot verify the servers” (since removed or renamed) and “haproxys front fails its check once a reload lists servers that it cannot verify” (since removed or renamed).
The reload has “a reload holds no write for a front that cannot verify the servers” (since removed or renamed).
