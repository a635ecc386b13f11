# Merged playlists broke two rules of HLS

**Found by** a model that tested against specifications.

**How it showed.** Date ranges were dropped, and an end followed a preload hint.

**Cause.** The edits knew neither tag.

**Fix.** Date ranges stay. When an end is added, the hints and parts of an unfinished segment go, since they would belong to none. An end counts as further ahead than those parts.

**Cost.** The finished stream lacks that piece of a segment.

**Test.** `edits_keep_date_ranges_and_leave_no_hint_before_an_end` and `a_merged_playlist_keeps_its_date_ranges_and_ends_with_no_hint`.
