# A front could not resume a gzipped playlist or a numbered part

**Found by** a model that tested live video, by reading.

**How it showed.** The download broke with its connection to the server.

**Cause.** The front asked for the rest as a range. That cannot go with `partNumber`, and is never compressed.

**Fix.** It repeats such a request as it was, and skips what it has sent. Another release may compress otherwise, so it compares a hash of the skipped bytes.

**Cost.** Those bytes are fetched twice, and gzipped playlists are hashed as they pass.

**Test.** `a_front_continues_a_gzipped_playlist_and_a_numbered_part`.
