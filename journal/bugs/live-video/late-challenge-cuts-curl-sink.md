# A late challenge cuts off the start of `curlhttpsink`'s stream

**Found by** the test that each key ends as its encoder left it, at one server that was frozen for three seconds.

**How it showed.** The pipeline exited with 0, and the stored value differed from the file that it had sent.

**Cause.** That sink sends its password only after a 401. libcurl waits a second for one, and then begins the body. After a later 401 it asks the sink to rewind, and the sink goes back only to the start of its present buffer. The second request is a sound put of the rest. With the token in its URL it waits to be challenged too.

**The first fix was not enough.** A front or a server challenged such a request only if none of its body had come with its head, and answered 400 otherwise. A 401 that was sent in time, but took the rest of that second to arrive, still cut the stream. We thought that nothing ties the second request to the first.

**Fix.** The address and the URL tie them, and the first connection shows what happened: libcurl closes it before it opens the second. So the challenged connection is read to its end, and the put waits for that (`auth/challenges.rs`). It is taken only if the sink closed cleanly after its head. A byte of the body, a reset or a timeout gives 400, which fails a pipeline that has not reached its end. The look at the first read is gone. A server challenges at once, without asking the cluster, as a front always did.

A client that closes with bytes unread sends a reset, and would be refused. So the 401 goes out in one write, and we send neither a FIN nor TLS's closing alert before the client has closed.

**Other options.**

- Requiring the second request on the same connection: libcurl closes it when a chunked request is challenged.
- A nonce, by Digest authentication: the server would need the token's text to check it, and only the password has that.
- Requiring a confirmed challenge for every such put: libcurl programs that send their password unasked look the same, and would be refused.

**A third fix took the last option after all.** A put that followed no known challenge was still stored, so a restart between the two requests, or a second address, could store a cut stream. Such a put now gets 400. The libcurl programs that look the same must name themselves, or use `Bearer`, which the sink cannot. `a_curl_sinks_put_is_refused_where_its_challenge_is_unknown` tests that.

**What it rests on.** No second sink at the same address is challenged for the same URL between the two requests.

**Tests.** `a_curl_sink_whose_challenge_is_held_up_stores_all_of_its_stream_or_nothing`, its twin at a front, `a_curl_sink_that_begins_at_a_frozen_server_fails_and_leaves_its_key_as_it_was`, and `gstreamers_curl_sink_is_taken_only_if_it_sent_nothing_before_its_challenge`.
