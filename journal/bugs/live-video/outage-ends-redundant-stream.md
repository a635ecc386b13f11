# An outage ended a stream while one encoder ran

**Found by** a model that tested live video.

**How it showed.** A stopped encoder's end was the first write after an outage, and was published.

**Cause.** The outage counted as the other encoder's silence.

**Fix.** Silence counts by one segment at most for each of the others' playlists. The first time in which all inputs were silent does not count.

**Cost.** An end may be published one silence later.

**Test.** “a playlist has all that the steady encoder lists and ends with it” (since removed or renamed).
