# A balancer drops an encoder's pipelined writes when it hangs up

**Ended by** [one path for encoders](../../decisions/one-path-for-encoders.md): the printed files refuse a token's write. What follows is from before that.

This is mended for ffmpeg through both, and for any client of HAProxy. Other clients that pipeline through nginx need [a front](../../decisions/front.md).

**How it shows.** An encoder sends several writes on one connection to HAProxy or nginx and closes it, as ffmpeg does with `-http_persistent` at the end of a stream. Only the first one or two reach a server. None of the others was acknowledged, but an encoder does not look.

**Cause.** Both programs take one request at a time from a connection, and close it when they fail to send an answer. A server [no longer does that](pipelined-writes-dropped.md), but it never sees those requests.

**What was tried.** nginx has `proxy_ignore_client_abort`, and HAProxy a [second hop](haproxy-skips-retry.md), with or without `abortonclose` and a delay. Those save the request that is under way, and no later one.
We then tried to keep the failed answer from the program, and to send no answer. A client sent 20 writes and closed, and a stand-in server took 20 ms for each. These reached it, in two runs with HAProxy 2.6.12 and nginx 1.22.1:

| | 1 byte each, at once | 1 byte each, 5 ms apart | 500 KB each |
|---|---|---|---|
| HAProxy | 2, 2 | 5, 5 | 6, 6 |
| behind a TCP proxy of its own | 3, 3 | 5, 6 | 7, 7 |
| the same, which holds the first answer for 250 ms | 9, 10 | 6, 10 | 7, 6 |
| with a firewall that drops the client's resets | 2, 2 | 17, 17 | 20, 13 |
| nginx | 2, 2 | 6, 5 | 6, 5 |
| with a `post_action` after the failed answer | 2, 2 | 4, 6 | 11, 4 |
| not answering requests that it found pipelined (`$pipe`) | 6, 2 | 5, 5 | 10, 8 |
| with a firewall that drops the client's resets | 20, 20 | 19, 19 | 12, 13 |
| never answering at all (`return 499` and a `post_action`) | 20, 20 | 20, 20 | 20, 20 |

**Why no configuration can do it.**

1. An answer that meets a closed socket, or lies unread in one that is being closed, makes the encoder's kernel discard what it has not sent yet, and reset the connection. After that the balancer's next answer fails.
   Dropping the reset mends only the second of these, as the table shows.
2. So a write is safe only if the balancer has read it before it answers an earlier one. A server does that by holding its answers while more is arriving. Both programs read the next request only after they have sent the last answer.
3. That leaves not answering, the one row that works. But the first write of an encoder that will never read looks the same as one of a client that waits for its answer, and that client would hang.
   `User-Agent` does not tell: it passes through other proxies, which do wait, and it says nothing of what the next version of ffmpeg does. A client that can be told to send a header can be told not to pipeline.
4. Passing the connection through to one server, as TCP, would let that server do the work. But then nothing repeats a write when the server dies, which is [what the balancer is for](../../../docs/load-balancers.md).

**Fix.** `shardwright front` reads all that an encoder sends, holds answers back as a server does, ignores a failure to send one, and ends TLS. The guide to balancers says that they cannot do this.

A model that tested the admitted limits then found that a persistent ffmpeg stored 1 or 2 objects of 10 through HAProxy, even with `--front`. So HAProxy now passes an encoder's connection to its front as TCP.
nginx cannot choose between TCP and HTTP on one port. It does what point 3 rejects, and does not answer, but only for [the versions of ffmpeg that do not wait](../availability/balancers-hang-ffmpeg-4.md), with no sign of another proxy.

HAProxy with no `--front` first passed ffmpeg's connection to itself, and kept the answers in a buffer. That failed: the first pass hands the hang-up on, and the second closes once it has read that together with requests.
A file lost 4 objects of 13, and 9 live streams of 24 lost their ends. A third pass made no difference. So the file now starts a front of its own, as a `program`, for a persistent ffmpeg alone.
A reload starts another on the same address, and the old one keeps its connections until they end.

A first request does not show whether its client will pipeline. So that front now gets every token's connection that could: all but those that say `Connection: close` or `Expect`, or come from a proxy.
It chooses servers by HAProxy's hash, so that a GET still finds the value in memory. For nginx the four points stand.

HAProxy listens before that front does, and kept a connection of that moment for good. For its first 5 s it now tries the front for up to 5 s, and only then carries the connection itself.
That was at first [not done with HTTPS](../data-loss/https-haproxy-passes-its-front-by.md). While the front is down, the bug is open for HAProxy too, and so is [the skipped retry](stopping-haproxy-skips-retry.md).

**Cost.** One more process, as HAProxy's user, with a spool of up to 512 MiB. HAProxy always runs with a master. Its version 3.3 has no programs, and needs `--front`. Such a client waits through an outage, where it got 503, and its connection keeps a stopping HAProxy running. Through nginx, that ffmpeg hears of no refusal.

**Tests.** “pipelined writes are passed on though their encoder has hung up” (since removed or renamed), “ffmpegs pipelined writes are passed on and repeated though it has hung up” (since removed or renamed), “haproxy and its front agree on a keys server” (since removed or renamed), “haproxy repeats no signed write on a connection that it has passed on” (since removed or renamed), “haproxy keeps pipelined writes for a front that is still starting” (since removed or renamed) and “haproxy carries and repeats a write itself if its front does not start” (since removed or renamed).
The expected failures are “nginx passes on any clients pipelined writes” (since removed or renamed), “haproxy passes on pipelined writes while its front is down” (since removed or renamed) and “haproxy repeats a write during a graceful stop while its front is down” (since removed or renamed).
