# Behind HAProxy, an upload that was cut short was stored as if whole

**How it showed.** An encoder sent over 2 MiB of a chunked PUT through the printed HAProxy configuration, and went away before the last chunk. In about two cases of five the part that had arrived was stored, and replaced the key's value. No server had failed.

**Cause.** [An earlier fix](../wrong-answers/haproxy-skips-retry.md) passes an encoder's write through HAProxy a second time, by HTTP/2. A body that fills the buffer is passed on before it has ended. If its client then fails, HAProxy 2.6 closes the stream
in the ordinary way, and in HTTP/2 that ends the body. The server got a last chunk that nobody had sent.

**Fix.** Only a write that has all arrived goes by HTTP/2, and it is given a `Content-Length`, so that it cannot pass for whole if that hop is cut. A larger one goes straight to its server, in the client's own framing. It could never be sent twice anyway.
None of 1,500 uploads that were cut in 15 ways was then stored, nor any part of 600 whole ones.

**Cost.** The configuration must be printed again. It asks `internal.htx.has_eom`, which HAProxy does not promise to keep. A version without it would refuse the file.

**Test.** `a_write_that_is_cut_short_reaches_no_server_as_a_whole_one`.
