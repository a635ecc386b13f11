# A busy HAProxy gave up encoders' writes to healthy HTTPS servers

**Found by** `short_writes_over_https_are_stored_though_their_encoder_has_hung_up`, with HAProxy and no front, on a starved machine.

**How it showed.** Of a burst of 40 writes, 37 were stored. The test was at first eased, to small buffers and one write at a time. That hid the loss, and has been undone.

**Cause.** With HTTPS servers, the check of whether one runs at all includes a TLS handshake, and has 1 s. So had each attempt of a write. A starved HAProxy missed both, and each new attempt cost it another handshake.
Once its log said that `running_encoders` had no server, it answered each write with 503 at once, to an encoder that had gone.

**Fix.** That last resort lists every server again as a backup without a check, so it never runs out. It allows 2 s for connecting, as it does for an answer.
With nine copies of the test on each core, side by side, all 9 with the old file lost writes, 220 of 360, and none of 9 with the new one.
A further backend with longer limits worked too, but handed a quarter of the writes over again.

**Cost.** If no server can be reached, an encoder's write keeps its buffers until its attempts are used up, which can take 72 s, where it soon got 503. While all servers fail their health checks, an attempt at an unreachable one takes 2 s, not 1 s.
The attempts are still limited. Only a front keeps a write through a long outage.

**Tests.** That one, and `haproxy_keeps_writes_while_all_servers_handshakes_are_too_slow_for_its_checks`, which holds the handshakes up while it sends four writes.
Its draft held them up for 40, and stored 1 before the fix. After it, with five copies on one core, 2 runs of 20 still lost some.
Such a load prolongs the hold, so they probably used up their attempts, but no log of those runs shows it.
