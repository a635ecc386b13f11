# A stub replaced a whole encrypted segment

**Found by** a model that tested live video.

**How it showed.** A whole segment of 1.8 s, among others of 2 s, was replaced by the stub of an encoder that was behind.

**Cause.** Any put could replace a segment that its own playlist called short.

**Fix.** Each input's playlist measures its own copy, and only a longer copy replaces the stored one.
At first a stub whose playlist had ended also gave way to any copy with more bytes. When both encoders stopped in one segment, that could be the shorter. The rule is gone: [sizes decide nothing](../../decisions/measured-contests.md#why-a-stub-needs-both-playlists).

**Cost.** A playlist waits for a lookup, and for two writes to the log if its segments are encrypted.

**Test.** “an uncounted stub never replaces a segment that is only a little short” (since removed or renamed) and “of two stubs the longer stays although the other has more bytes” (since removed or renamed).
