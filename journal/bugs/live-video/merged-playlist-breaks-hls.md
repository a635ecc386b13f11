# Merged playlists broke two rules of HLS

**Found by** a model that tested against specifications.

**How it showed.** Date ranges were dropped, and an end followed a preload hint.

**Cause.** The edits knew neither tag.

**Fix.** Date ranges stay. When an end is added, the hints and parts of an unfinished segment go, since they would belong to none. An end counts as further ahead than those parts.

**Cost.** The finished stream lacks that piece of a segment.

**Test.** “edits keep date ranges and leave no hint before an end” (since removed or renamed) and “a merged playlist keeps its date ranges and ends with no hint” (since removed or renamed).
