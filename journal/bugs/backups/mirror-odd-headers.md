# Objects with `café` in a header, or with 100 headers, were never backed up

**How it showed.** The mirror failed on such an object for ever. `shardwright get` could not read the second kind either.

**Cause.** The client kept headers as text, and could send only ASCII. It parsed at most 100 headers, where a server stored up to 356. A server would not have taken so many back in one signed request.

**Fix.** Headers are bytes from the answer to the signature, and a repeated one is sent as it came. One constant limits what a server stores, and both servers and the client parse more than that.

**Cost.** None. The limit is what could be stored before.

**Test.** `every_header_that_a_server_keeps_is_read_by_the_client_and_copied_as_it_is`.

**Tried against it.** A hundred odd objects came through a mirror and a restore: keys with dots, zero bytes and controls, repeated, empty and binary headers, and uploads with gaps and empty parts. Only the blanks around a header's value went, which HTTP drops.
