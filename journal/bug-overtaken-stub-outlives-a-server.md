# An encrypted stub stays if its playlist overtakes it, and a server dies

**Found by** the model that fixed [the case with no fault](bug-playlist-overtakes-its-stub.md).

**How it showed.** The stub is served, and the whole segment stays a spare.

**Cause.** What a playlist says of a segment that has yet to come is only in its server's memory.

**Fix.** None yet. The playlist's row could keep the length of each input's last segment, for the other's playlist to use.

**Test.** `a_stub_is_replaced_although_its_playlist_came_first_and_that_ones_server_died`, which is expected to fail.
