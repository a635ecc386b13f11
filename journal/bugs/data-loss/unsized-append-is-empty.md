# An append or a part that stated no length was stored as empty

**How it showed.** By reading, and then in a test of the front end. An append with neither `Content-Length` nor `Transfer-Encoding` got 200 and a position, with an empty value. To HTTP such a request has no body, so any bytes that its sender
wrote after the head were lost. A part was treated alike. Only a signed hash or a checksum would have shown it.

**Cause.** Only PutObject demanded a length.

**Fix.** Every request that stores a value does, and gets 411 without one, as in S3.

**Cost.** An empty append needs `Content-Length: 0`. `curl -X POST` sends that only with `--data ''`.

**Test.** `a_part_or_an_append_that_states_no_length_is_not_stored_as_empty`.
