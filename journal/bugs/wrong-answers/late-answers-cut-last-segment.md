# Over HTTPS, one late answer made a persistent encoder lose its last segment

**How it showed.** ffmpeg 5.1 with `-http_persistent` published HLS or DASH straight to a server, over HTTPS and a link with a round trip of 80 ms. The server was paused for 2.5 s, early in the stream.
Twelve seconds later the stream ended, and its last segment and playlist were missing. ffmpeg reported nothing. Without a pause the same happened if the first segments came faster than a new connection could carry them.

**Cause.** After each request ffmpeg discards what has come, but at most one TLS record, and each answer had its own. So it never caught up with answers that had been late, and closed its socket with some unread.
Its kernel then reset the connection, and dropped what it had yet to send. In plain HTTP it discards about four answers at a time.

**Fix.** Answers to writes that follow each other without waiting go into one record (`s3/src/gathered.rs`). ffmpeg sends a segment and its playlist that way, so it gains on them with each segment.
Six such streams had each lost their last segment, and now none did. It has no time to catch up with [answers that are late at the very end](unread-answer-cuts-last-write.md).

**Cost.** A client that pipelines writes with a token over HTTPS, and reads the answers, gets them up to 250 ms after its last write is made. Before, that was so only while its bytes were waiting in the kernel.

**Since then,** such an encoder [gets no answers at all](unread-answer-cuts-last-write.md), and the gathering and its test are gone.
