# A rewind kept the wrong tags

**How it showed.** A key had been put again with the same bytes and other tags. `bucket rewind` left it alone and exited with 0, so a lifecycle rule for the new tags would still expire it.
A version that was too large for one copy came back with no tags at all.

**Cause.** The client described a version by a HEAD, which gives only the number of its tags.

**Fix.** It reads the version's tags too, as it does for a current value.

**Cost.** One more request for each such version that has tags.

**Test.** `a_version_comes_back_with_its_tags_even_if_nothing_else_differs`.
