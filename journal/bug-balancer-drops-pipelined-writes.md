# A balancer drops an encoder's pipelined writes when it hangs up

This is mended for ffmpeg through nginx, and for any client of HAProxy with `--front`. Other clients that pipeline need [a front](front.md).

**How it shows.** An encoder sends several writes on one connection to HAProxy or nginx and closes it, as ffmpeg does with `-http_persistent` at the end of a stream. Only the first one or two reach a server. None of the others was acknowledged, but an encoder does not look.

**Cause.** Both programs take one request at a time from a connection, and close it when they fail to send an answer. A server [no longer does that](bug-pipelined-writes-dropped.md), but it never sees those requests.

**What was tried.** nginx has `proxy_ignore_client_abort`, and HAProxy a [second hop](bug-haproxy-skips-retry.md), with or without `abortonclose` and a delay. Those save the request that is under way, and no later one.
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
4. Passing the connection through to one server, as TCP, would let that server do the work. But then nothing repeats a write when the server dies, which is [what the balancer is for](../docs/load-balancers.md).

**Fix.** `shardwright front` reads all that an encoder sends, holds answers back as a server does, ignores a failure to send one, and ends TLS. The guide to balancers says that they cannot do this.

A model that tested the admitted limits then found that a persistent ffmpeg stored 1 or 2 objects of 10 through HAProxy, even with `--front`. So HAProxy now passes an encoder's connection to its front as TCP.
Without a front, both programs do what point 3 rejects, but only for a request with ffmpeg's `Icy-MetaData` and `Connection: keep-alive` that shows no sign of another proxy. nginx does not answer it. HAProxy passes the connection to itself, and keeps the answers in a buffer.
With that, HAProxy passed on 20 writes of 20 that were 5 ms apart or had 500 KB each, but only 1 of 20 that came together with the hang-up. With the PROXY protocol between its passes it lost that one too.
nginx cannot choose between TCP and HTTP on one port.

**Cost.** One more process, or an ffmpeg that hears of no refusal. Once HAProxy's buffer of `--largest-segment` is full of answers, they reach ffmpeg again.

**Tests.** `pipelined_writes_are_passed_on_though_their_encoder_has_hung_up`, `ffmpegs_pipelined_writes_are_passed_on_and_repeated_though_it_has_hung_up`, and the expected failure `a_balancer_by_itself_passes_on_any_clients_pipelined_writes`.
