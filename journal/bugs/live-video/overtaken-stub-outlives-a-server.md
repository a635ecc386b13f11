# An encrypted stub stays if its playlist overtakes it, and a server dies

**Found by** the model that fixed [the case with no fault](playlist-overtakes-its-stub.md).

**How it showed.** The stub is served, and the whole segment stays a spare.

**Cause.** What a playlist says of a segment that has yet to come is only in its server's memory.

**Fix.** A playlist that has overtaken its last segment tells the voters that one's length, if it is short, alone or followed by an end. The playlist's row keeps that, and the other encoder's playlist passes it on to the segment's.

**Cost.** One more lookup for a playlist of encrypted segments. [For a stream's very last segment, a read passes it on.](last-stub-outlives-a-server.md)

**Test.** “a stub is replaced although its playlist came first and that ones server died” (since removed or renamed).
