# A graceful stop cut a few requests

**How it showed.** In each [rolling restart](../../decisions/stopping.md) of 25 servers, 0 to 4 requests got no answer. None had been carried out, but their clients could not know that.

We traced 72 stops of 9 servers, with 48 clients on three shared cores. All 12 requests that were cut went out on a connection that had been used before, about 0.75 s after the signal,
when the server closed its idle connections.

**Causes.** That is the first of these. Reading the code found the others.

1. Idle connections were closed 250 ms after the port, however recently they had been used. A client with a connection to each server pauses for that long all the time.
2. `hyper` takes a connection for idle until a whole head has arrived, so it cut a request that had begun. A connection whose TLS handshake ended late was closed before its first request too.
3. A download that had begun before the stop had promised to keep its connection, which was then closed just as the client sent its next request.
4. Closing the port reset the connections whose handshakes were under way, though their clients took them for open.

**Fix.** The server closes a connection only when no byte of a request has come, and it has been silent for 2 s. Any other is ended by an answer that says `Connection: close`, which leaves no doubt.
The port first refuses new clients while it still listens, and closes 250 ms later. That needs Linux 5.7; elsewhere it closes at once.

**What no server can prevent.** A client may still send a request on a connection that has been silent for longer, in the very round trip in which it is closed. That request is never carried out.
HTTP/1.1 has no way to say so, which is why its clients repeat such requests. Sending an unasked 503 before the close would say it, but browsers and curl, which now repeat unseen,
would report that, and a client that does not watch its idle connections would read it long afterwards.

| requests cut, of which none was lost | before | after |
|---|---|---|
| 27 stops; each of 16 clients uses each server about twice a second, and takes 30 ms to send | 16 | 3 |
| 72 stops; each of 48 clients uses each server about once a second, on starved cores | 12 | 9 |

The later build was not optimised, which lengthened its clients' pauses. What remains falls with the length of the wait, and we chose one that an operator hardly notices.

**Cost.** A stop takes at least 250 ms longer, and up to 2 s while clients keep connections open.

**Tests.** `a_stop_lets_each_connection_that_was_used_lately_make_a_last_request`, `a_request_whose_head_has_begun_to_arrive_is_not_cut_by_a_stop`, and
`a_closing_port_refuses_new_clients_and_keeps_those_that_have_connected`.

**Tried against it.** Eight stops of a server with 30 connections that were sending random pipelines in pieces. Each got whole answers up to its last request, or up to one that said `Connection: close`.
