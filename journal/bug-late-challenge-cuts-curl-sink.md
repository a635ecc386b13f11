# A late challenge cuts off the start of `curlhttpsink`'s stream

**Found by** the test that each key ends as its encoder left it, at one server that was frozen for three seconds.

**How it showed.** The pipeline exited with 0, and the stored value differed from the file that it had sent.

**Cause.** That sink sends its password only after a 401. libcurl waits a second for one, and then begins the body. After a later 401 it asks the sink to rewind, and the sink goes back only to the start of its present buffer. The second request is a sound put of the rest. With the token in its URL it waits to be challenged too.

**Fix.** A front or a server challenges such a request only if none of its body has come, and answers 400 otherwise, which fails a pipeline that has not reached its end. A server also challenges at once, without asking the cluster, as a front always did.

**What is left.** A 401 that is sent in time, but takes the rest of that second to arrive, has the same effect. Nothing ties the second request to the first. A front on the encoder's machine leaves a window of microseconds. `a_curl_sink_whose_challenge_is_held_up_stores_all_of_its_stream_or_nothing` is an expected failure.

**Tests.** `a_curl_sink_that_begins_at_a_frozen_server_fails_and_leaves_its_key_as_it_was`, and `gstreamers_curl_sink_is_challenged_only_before_it_has_begun_its_stream`.
