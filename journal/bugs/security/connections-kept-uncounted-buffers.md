# Four kinds of connection still kept memory that no budget counted

**How it showed.** Measured with 5,000 connections of each kind to one server, which at the limit of 16,384 has about 32 KiB for each:

| KiB for each connection | before | after |
|---|---|---|
| it goes on sending after its last answer, which needs no credential | 76 | 3 |
| it follows the log | 30, or 40 after a long head | 4 |
| its read waits, and has a head of 30 KB | 42 | nothing beyond the limit |
| its write, with such a head and a false token, waits for earlier ones | 79 | the same |

**Cause.** The [first fix](memory-at-the-connection-limit.md) missed them. A closing connection had a buffer of 64 KiB to discard into. A follower stayed inside `hyper`, because its answer has no length. A waiting read keeps its head.
An encoder's write waits for up to 15 s before its token is checked.

**Fix.** A closing connection discards on the stack. Every streamed answer now leaves `hyper` as a download does, and `s3/src/transport/download.rs` frames the chunks. A waiting read whose head takes over 8 KiB counts as stalled.
A write that waits for earlier ones takes an [upload's place](steady-uploads-were-cut.md) if its token [may write](readers-took-upload-places.md) and there is one, and otherwise counts as stalled.

**Cost.** Beyond [the limit](honest-crowd-was-cut.md) on stalled connections, a read that waits with such a head may be disconnected, and so may a queued write on a server that has not yet loaded its keys.
Requests that wait for the server itself, as when there is no leader, are still bounded only by their timeouts.

**Tests.** `connections_that_go_on_sending_after_their_last_answer_take_little_memory`, `followers_of_the_log_take_little_memory`, `a_read_that_waits_with_a_long_head_counts_as_stalled`
and `writes_that_queue_under_a_false_token_count_as_stalled`.
`a_log_of_several_pages_ends_as_its_version_of_http_requires` covers the framing.

**Tried against it.** Pipelines of long log reads, followers and HEADs, in HTTP/1.0 and 1.1 with each `Connection` header, were framed as at `678a4b7`: directly, and through HAProxy and nginx.
In HTTP/1.1, a follower whose key was revoked got no last chunk, and one whose server stopped did. A slow copy ended properly in both versions.
