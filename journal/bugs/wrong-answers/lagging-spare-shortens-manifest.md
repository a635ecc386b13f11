# A lagging spare's stop shortened a finished manifest with no timeline

**Found by** a model that tested live video, on `1e0637e4`.

**How it showed.** With `-use_timeline 0`, one ffmpeg published all 20 s and ended. The other lagged by 7 s, and was then stopped. The manifest stated 13.6 s for good.

**Cause.** An ignored end [completes a shorter one](ignored-end-is-forgotten.md) only if its edge is further, and such a manifest has no edge.

**Fix.** The server that keeps the ignored end compares the stated lengths, and gives the stored manifest the greater.
The voters cannot check that it is the same show, so the server touches only a manifest that was stored within a minute of that end.
Making the length an edge was not chosen: a live manifest must be able to [follow an ended one](../live-video/ended-manifest-never-resumes.md), and would have gone back.

**Cost.** After such an end, its server looks at the manifest twice a second for up to a minute. If that server dies first, the shorter length stays.

**Test.** “a lagging rivals end does not shorten a manifest that has no timeline” (since removed or renamed).
