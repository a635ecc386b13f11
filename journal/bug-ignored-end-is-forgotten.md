# A stream can end without the last segment of an end that had to wait

**Open.** A model that tested redundant encoders found it, on `00796559`.

**How it shows.** An encoder's last playlist gets 200 `duplicate`, because the other may still run, or a backlog may still be arriving. Then the server that took it dies, or the other encoder is stopped while it is behind. The stream ends without the segments that only that playlist listed. They are stored.
The wait for a backlog is new, so a lone encoder meets this too, if it ends soon after an outage. That wait stays, since without it a stream ends while an encoder runs.

**Cause.** The text of an ignored end is only in its server's memory. Every other end is added to the stored playlist.

**What was tried.** The server at once added the end's segments to the stored playlist, but for a last one that looked short. Two older tests showed that to list stubs: one that is the playlist's only segment, and one whose playlist gives it the full length.
The text would have to be stored beside the playlist, as a spare segment is, and be weighed when the last encoder has gone.

**Test.** `an_ignored_ends_whole_segments_outlast_its_server_and_a_lagging_rivals_end` is expected to fail.
