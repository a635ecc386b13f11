# A stream is ended while an encoder runs that the cluster cannot see

**Open.** Found by the model that [mended two restarts](bug-two-restarts-end-a-stream.md), and the first case again by one that tested live video.

**How it shows.** One encoder stops in the stream's first segment, before the other has sent a playlist. Or it stops after the other's restart, whose playlists are in a backlog that shrinks by under a tenth of the time that passes.
The end is served until the running encoder's next playlist.

**Cause.** All inputs that the playlist's row knows have ended.

**Why it stays.** In the second case, and in the first with MPEG-TS, the requests so far are just those of a stream that is over. Only a delay of every end would help, and no delay is long enough for every backlog.
In DASH and fragmented MP4 the other encoder's init segment could show it. Nothing was built for that: it takes an open manifest with no segments to stand in, and the end's own short segment gives no safe time to wait.

**Tests.** `an_encoder_that_stops_in_the_first_segment_does_not_end_the_stream` and `a_restart_that_is_hidden_in_a_slow_backlog_does_not_end_the_stream` are expected to fail.
