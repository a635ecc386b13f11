# Stalled imports book the inbound link

**Open.**

**How it shows.** Behind 100 Mbit/s, 60 connections each declare 30 MB, send 70 kB and stall. Another key's put of 24 MB then takes 10 s instead of 2.7, although the link is idle. With the same key it takes 22 s. Segments are not slowed.

**Cause.** From reading: a bulk body books the link for all the rest of its pack, and keeps its permit while it waits for that (`Buffer::admit_with`). A live one books only four times what has arrived.

**Found by** a model, as a tester, on real servers.

**A possible fix.** Book as for live bodies, in the bulk class. It has not been tried.

**Test.** `stalled_imports_do_not_slow_another`, an expected failure.
