# `record` swamped itself at each start

A model, as a tester, restarted `record` with 1,500 recorded playlists. It opened 20,000 connections, lost its turn, and left the live streams unrecorded for over a minute.

Each playlist got a task at once, whose first step swept its oldest page with 64 HEADs at a time. Nothing bounded their sum, and recording waited for the sweep.

The sweep now runs beside the recording, for eight playlists at a time, and one HEAD clears a page whose last segment is stored. Playlists that only the listing has named are read 32 at a time, and one that is written skips that queue. All HEADs of the process share two bounded lanes, so the few of a live segment never wait behind a long playlist's. The cost is that `lag_seconds` no longer covers the sweep.

The test is `a_start_has_a_bounded_number_of_requests_under_way`.
