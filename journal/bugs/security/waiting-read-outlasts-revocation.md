# A waiting read returned what was put after its token was revoked

**How it showed.** A server was paused during a waiting read's first lookup. The token was revoked and the key was put. When the server went on, the read got the new bytes, in 10 trials of 12.

**Cause.** A read was authorised before each lookup, and a lookup can take as long as a request may.

**Fix.** A read that may wait is authorised once more after its lookup, against keys and bucket configurations that are at least as new as the version that it found. Its URL's expiry is checked then too.
A 412 or a 416 also tells of a version, but has no position, so those are checked against a linearizable read.

**Cost.** None on a voter, whose own state is new enough. A subscriber that has not yet followed the log up to that version asks its relay, which adds a round trip to most reads that it wakes.

**Test.** `a_slow_lookup_does_not_outlast_the_readers_right`.
