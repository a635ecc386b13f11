# A DASH manifest's window shrank, and its first number went back

**Found by** a model that tested live video.

**How it showed.** After a restart, `startNumber` went 71, 101, 73, 101.

**Cause.** A manifest's summary had no start.

**Fix.** It has one, and timelines are joined as playlists are.

**Cost.** A joined manifest is written twice.

**Test.** “a playlist has all that the steady encoder lists and ends with it” (since removed or renamed).
