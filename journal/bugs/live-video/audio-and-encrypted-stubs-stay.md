# Some stubs of audio, and some encrypted ones, were never replaced

**Found by** a model that tested live video.

**How it showed.** The whole segment got 200 and was dropped.

**Cause.** Audio in MPEG-TS was counted in packets of many frames. An encrypted stub was compared only with its own playlist's other segments, and an absolute URL was reduced to its file name.

**Fix.** ADTS frames are counted, durations are compared between inputs, and all tails of a URL's path are tried.

**Cost.** An absolute URL takes several lookups.

**Test.** “a spare outlives its server and is found by an absolute url” (since removed or renamed).
