# A persistent encoder that closes with an answer unread cuts its own last write

**This bug is open,** and no server that answers can close it.

**How it shows.** ffmpeg 5.1 with `-http_persistent` published straight to a server, over HTTPS and a link with a round trip of 80 ms. The server was paused until a second or less before the end of the stream.
Three streams of four lost their last segment or their last playlist. Neither write was acknowledged, but an encoder does not look.

**Cause.** If an answer lies unread in a socket that is being closed, or comes just afterwards, the encoder's kernel resets the connection and drops what it has yet to send. The server never gets those bytes.

**What was tried.** A server [holds its answers back](bug-pipelined-writes-dropped.md) while more is arriving, and [gathers them](bug-late-answers-cut-last-segment.md) so that ffmpeg catches up with late ones. That leaves the answers that go out just before the stream ends.
The server cannot know when that is. A longer wait only moves the moment, and [not answering at all](bug-balancer-drops-pipelined-writes.md) would hang the clients that do read.

By default ffmpeg does not use `-http_persistent`. Then each write has its own connection, and its answer comes after its last byte.

**Cost.** None, since nothing has changed.

**Test.** `an_encoders_last_write_is_made_though_it_has_left_an_earlier_answer_unread`, which is expected to fail.
