# One bucket kept the others' streams from ending

**Found by** a model that tested access.

**How it showed.** Four large ended playlists filled the memory for ignored ends.

**Cause.** All buckets shared one pool, and an end that did not fit was dropped.

**Fix.** Each bucket has 1 MiB of its own. An end that does not fit is watched without its text, and its wait has a bound.

**Cost.** Up to 1 MiB for each bucket.

**Test.** “one buckets ignored ends do not keep anothers stream from ending” (since removed or renamed).
