# A manifest with no timeline never came back from an end

**Found by** a model that tested live video.

**How it showed.** An encoder returned after a stall, and the manifest stayed static.

**Cause.** Only a later edge could follow an end, and such a manifest has none.

**Fix.** A live manifest replaces an ended one that has no edge.

**Cost.** None.

**Test.** “a manifest resumes after an end and is not held up by a slow track” (since removed or renamed).
