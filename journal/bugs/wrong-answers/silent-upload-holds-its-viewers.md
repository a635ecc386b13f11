# A silent upload held its viewers

A model that tested streamed uploads found it.

**How it showed.** A viewer waited for bytes of an upload that had fallen silent. For 30 s it did not get an acknowledged write of that key. It could then get the value although its token had expired, and a server that stopped did not answer it.

**Cause.** That wait looked only at the key's uploads. The viewer's right was checked again only if the answer was provisional.

**Fix.** After 0.1 s the read also watches the key and the server's stop, as other waiting reads do. Its right is checked after the wait, whatever it has found.

**Cost.** A watch and a lookup for each read that waits so long.

**Test.** `it_gets_a_write_that_overtakes_the_upload`, `it_gets_nothing_that_is_written_after_its_token_has_expired`, `it_gets_503_from_a_server_that_stops`.
