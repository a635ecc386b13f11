# A recording ended up empty at a server

**Found by** a model that tested clients and connectors.

**How it showed.** With `-hls_flags single_file` and `-http_persistent`, ffmpeg 4.4 stored the whole file, and then an empty one.

**Cause.** It keeps an earlier put of that key open. The real one stopped waiting for that after 15 s, and the two changed places.

**Fix.** A token's write is refused with 409 if a later one of its key has stopped waiting for it, and has taken effect. From the end of their bodies, such writes go one at a time, so that this is known.

**Cost.** An entry in a map for each write with a token.

**Test.** `an_earlier_put_that_stays_open_for_long_does_not_empty_a_recording`.
