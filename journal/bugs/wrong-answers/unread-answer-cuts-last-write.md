# A persistent encoder that closes with an answer unread cuts its own last write

**How it shows.** ffmpeg 5.1 with `-http_persistent` published straight to a server, over HTTPS and a link with a round trip of 80 ms. The server was paused until a second or less before the end of the stream.
Three streams of four lost their last segment or their last playlist. Neither write was acknowledged, but an encoder does not look.

**Cause.** If an answer lies unread in a socket that is being closed, or comes just afterwards, the encoder's kernel resets the connection and drops what it has yet to send. The server never gets those bytes.

**What was tried.** A server [holds its answers back](pipelined-writes-dropped.md) while more is arriving, and [gathers them](late-answers-cut-last-segment.md) so that ffmpeg catches up with late ones. That leaves the answers that go out just before the stream ends.
The server cannot know when that is. A longer wait only moves the moment, and [not answering at all](balancer-drops-pipelined-writes.md) would hang the clients that do read.

By default ffmpeg does not use `-http_persistent`. Then each write has its own connection, and its answer comes after its last byte.

**Fix.** Once a connection has pipelined two writes *and* they say `User-Agent: Lavf/`, it gets no more answers (`s3/src/silence.rs`, which the front shares). We had rejected each sign alone. But a proxy that passes the name on does not pipeline, and other clients that pipeline have other names.
A read, or a write with `Expect`, is still answered. This replaces the gathering of answers into one TLS record.

An answer that goes out before the first pipelined pair is still sent. ffmpeg discards that after its next request. A client that leaves it unread and closes loses whatever is still in its kernel, and no server can prevent that.

**Cost.** A client that calls itself `Lavf/`, pipelines and then waits for answers would wait for ever. We know of none. Only ffmpeg 5.1 was tried.

**Tests.** “an encoders last write is made though it reads no answer” (since removed or renamed), and “once ffmpeg has pipelined neither a server nor the front answers it” (since removed or renamed). The earlier test waited for an answer and then reset its connection, which nothing can pass.
