# A stopped encoder of a VOD playlist ends the stream

**Found by** a model that tested live video.

**How it showed.** With `-hls_playlist_type vod`, a stopped encoder's end is served until the other ends too.

**Cause.** That is the key's first put, so its row knows of no rival.

**Fix.** It is open. The segments' rows show the rival, but nothing yet follows them to see whether it lives.

**Cost.** None yet.

**Test.** `an_encoder_that_writes_its_only_playlist_at_its_stop_does_not_end_the_stream`.
