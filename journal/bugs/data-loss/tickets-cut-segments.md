# Over HTTPS, ffmpeg lost up to half of its segments with no fault

**How it showed.** ffmpeg 5.1 sent 40 segments of 780 kB and a playlist over HTTPS, on loopback and a busy machine. It reported no error.

| objects stored, of 41 | before | after |
|---|---|---|
| straight to a server | 34 | 41 |
| through HAProxy | 18 | 41 |
| through nginx | 17 | 41 |

**Cause.** In TLS 1.3 a server sends its session tickets after the handshake. ffmpeg writes its request and closes the socket, and does not always read them. With unread bytes its kernel resets the connection, and drops what it has yet to send.
The body was then cut short, and rightly not stored. No test had run an encoder over HTTPS.

**Fix.** The servers and the printed nginx configuration send no such tickets. HAProxy 2.6 sends them even with `no-tls-tickets` and no cache, so its configuration offers only TLS 1.2, where they are part of the handshake.

**Cost.** A client of TLS 1.3 cannot resume a session, so each of its connections takes a full handshake. Through HAProxy a new connection takes one more round trip, and a client that knows only TLS 1.3 cannot connect. Both configurations must be printed again.

**Tests.** `a_server_sends_nothing_between_its_handshake_and_its_answer` and `signed_requests_pass_unchanged_over_https` count the tickets, since whether ffmpeg loses a segment depends on timing.

**What a server cannot help.** With `-http_persistent` it is the answers to earlier writes that lie unread, and a server cannot withhold those for good. Over HTTPS, 12 of 32 DASH streams so lost their last manifest, though no segment.
In the eight that we traced, ffmpeg closed its socket with the manifest's bytes still in its own kernel. No stream lost anything over plain HTTP, or without that option.
Servers now [gather their answers](../wrong-answers/late-answers-cut-last-segment.md). What that leaves is [an open bug](../wrong-answers/unread-answer-cuts-last-write.md).
