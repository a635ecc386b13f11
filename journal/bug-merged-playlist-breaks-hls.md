# Merged playlists broke two rules of HLS

**Found by** a model that tested against specifications.

**How it showed.** Date ranges were dropped, and an end followed a preload hint.

**Cause.** The edits knew neither tag.

**Fix.** Date ranges stay. Hints go before an end is added.

**Cost.** None.

**Test.** `edits_keep_date_ranges_and_leave_no_hint_before_an_end`.
