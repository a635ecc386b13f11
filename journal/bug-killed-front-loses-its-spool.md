# A front that is killed loses its spool

**Found by** a model that gathered what this journal admits.

**How it showed.** The segments that it held in an outage are missing. None was acknowledged, but an encoder does not look.

**Cause.** The spool is in memory.

**Fix.** It is open, and no spool on disk was tried. That would not save the stream, since ffmpeg stops when it cannot connect. A second encoder with its own front does.

**Cost.** None yet.

**Test.** `a_spooled_segment_outlives_its_front`, an expected failure.
