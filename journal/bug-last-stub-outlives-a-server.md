# A stream's last encrypted segment stays a stub if a server dies

**Found by** the model that fixed [the case in which an encoder runs on](bug-overtaken-stub-outlives-a-server.md), by reading.

**How it showed.** The stream's very last playlist overtakes its segment, and its server dies. The stub is served, and the longer copy stays a spare.

**Cause.** The playlist's row has the length, but no later playlist comes to pass it on.

**Fix.** None was tried. A read of the playlist could pass it on, as it does an ignored end.

**Test.** `a_stub_is_replaced_although_the_streams_last_playlist_came_first_and_its_server_died`, which is expected to fail.
