# A track of thumbnails stalled the takeover

**Found by** a model that tested against specifications.

**How it showed.** After one encoder's death, the other's manifests were ignored until the next thumbnail.

**Cause.** The edge was the earliest end of any track, and the target the longest segment.

**Fix.** The latest end breaks a tie, and the fastest track sets the target.

**Cost.** None.

**Test.** “a manifest resumes after an end and is not held up by a slow track” (since removed or renamed).
