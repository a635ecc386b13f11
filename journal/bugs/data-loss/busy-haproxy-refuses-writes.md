# A busy HAProxy gave up encoders' writes to healthy HTTPS servers

**Found by** `short_writes_over_https_are_stored_though_their_encoder_has_hung_up`, with HAProxy and no front, on a starved machine.

**How it showed.** Of a burst of 40 writes, 37 were stored. The test was at first eased, to small buffers and one write at a time. That hid the loss, and has been undone.

**Cause.** With HTTPS servers, the check of whether one runs at all includes a TLS handshake, and has 1 s. So had each attempt of a write. A starved HAProxy missed both, and each new attempt cost it another handshake.
Once its log said that `running_encoders` had no server, it answered each write with 503 at once, to an encoder that had gone.

**Fix.** That last resort lists every server again as a backup without a check, so it never runs out. It allows 2 s for connecting, as it does for an answer.
With nine copies of the test on each core, side by side, all 9 with the old file lost writes, 220 of 360, and none of 9 with the new one.

**A second cause.** The next test lost some of its 40 writes in 2 starved runs of 20, and was cut to four writes. That hid a bug too, and has been undone.
With six copies and a busy loop on each core, all 18 runs failed, and each stored 1 to 6 writes. HAProxy's log showed why: the test held the handshakes up for 5 s, but they went on timing out for 70 s more.
Forty at once took over 2 s each, and HAProxy began each anew, which kept the machine just as busy until every write had used up its 36 attempts.

So while all of `running`'s checks fail, a write now goes to `slow_encoders`, which allows 20 s. All of 18 such runs then stored everything.
A longer limit in `running_encoders` would hold a write at a frozen server during an ordinary election.

**Cost.** If no server can be reached, an encoder's write keeps its buffers until its attempts are used up, where it soon got 503. That can take 12 minutes for up to 100 writes, and 72 s for the others.
While all servers fail their health checks, an attempt at an unreachable one takes 2 s, not 1 s.
The attempts are still limited. Only a front keeps a write through a long outage.

**Tests.** That one, “haproxy keeps writes while all servers handshakes are too slow for its checks” (since removed or renamed), and “haproxy stores writes although each handshake takes seconds” (since removed or renamed), which needs no starved machine.
