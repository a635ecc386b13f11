# Two `souphttpclientsink`s on one key spliced their streams

**This is open** for sinks that share a token and an address.

**How it showed.** With buffers of one size, the key held the first buffer of one sink and the rest of the other.

**Cause.** Only a piece's offset was checked. Version 1.22 opens a new connection for each piece, and returns no cookie, so nothing names its stream.

| option | |
|---|---|
| Bind a stream to its connection | Every piece would be refused. |
| A sink never replaces a value | Running a pipeline twice would fail. |
| **Mark the value with its sender, and with the sizes of that sender's streams that it has replaced** | It costs a lookup before the first piece, and some metadata. |

**What holds now.** A piece continues only a value from the same token and address. If two streams of one sender have reached its offset, it gets 412.

**What is left.** The pieces A0, B0, A1 look just like A0, B0, B1, where A has ended and B is its restart. So no rule both lets every restart go on and refuses every splice. We refuse for a minute after A's last piece.
The mark keeps 16 sizes, and is lost if somebody else writes or deletes the key in between.

**Probing.** A token that may write may also read, so `Content-Range` tells it nothing new. But the lookup skipped a GET's last check, so a token that had just been revoked could learn the size of a later value. It now makes that check.

**Tests.** `two_of_gstreamers_sinks_on_one_key_do_not_splice_their_streams`, and `a_piece_of_a_stream_tells_nothing_of_a_value_that_was_put_after_its_token_was_revoked`.
