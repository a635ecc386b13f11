# A manifest's edge was misread

**Found by** a model that tested against specifications, by reading.

**How it showed.** In unit tests, a manifest's end was off by its period's offset, or lay after its first segment. That decides which encoder is ahead, and how long an ended stream is.

**Cause.** A template did not inherit from its period's, but did from its neighbour's. And `r="-1"` was read as 0.

**Fix.** Each element inherits from the one that encloses it. A segment with no count repeats until the manifest's `publishTime`, or its stated length.

**Cost.** None. A timeline with `r="-1"` is not joined to another.

**Test.** “a timeline inherits from its period and not from its neighbours” (since removed or renamed) and “a segment with no count repeats until the manifest was published” (since removed or renamed).
