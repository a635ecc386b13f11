# A balancer drops an encoder's pipelined writes when it hangs up

**This bug is open.**

**How it shows.** An encoder sends several writes on one connection to HAProxy or nginx and closes it, as ffmpeg does with `-http_persistent` at the end of a stream. Only the first one or two reach a server. None of the others was acknowledged, but an encoder does not look.

**Cause.** Both programs take one request at a time from a connection, and close it when they fail to send an answer. A server [no longer does that](bug-pipelined-writes-dropped.md), but it never sees those requests.

**What was tried.** nginx has `proxy_ignore_client_abort`, and HAProxy a [second hop](bug-haproxy-skips-retry.md), with or without `abortonclose` and a delay. Those save the request that is under way, and no later one.
We found no setting in either that ignores a failed answer. Without `-http_persistent`, which is ffmpeg's default, nothing is lost.

**Test.** `pipelined_writes_are_passed_on_though_their_encoder_has_hung_up`, which is expected to fail.
