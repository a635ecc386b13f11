# A playlist passes a segment whose packets were lost

**Open.** `a_playlist_follows_a_segment_of_which_nothing_has_arrived` is an expected failure.

**Found by** a model, as a tester: after an outage of 2.5 s between ffmpeg and a front, 5 of 20 playlists listed a segment that was not stored yet.

**How it shows.** A viewer gets 404 for that segment until its packets have been sent again. Nothing is lost, and reads that wait cover the gap.

**Cause.** A playlist waits only for segments whose heads have come. If the last packet of the segment's handshake was lost too, the server has not even a connection for it.

**Why it is open.** No fix has been built. A playlist could wait for every file that it names and that is not stored. But it may name one that never comes, or that another credential or server takes, so the wait would need a deadline, and each such playlist would be that late.
To wait for the silent connections from its address would cover HTTPS only, and any idle connection from there would hold it up.
