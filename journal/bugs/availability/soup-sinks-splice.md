# Two `souphttpclientsink`s on one key spliced their streams

**Ended by** [one path for encoders](../../decisions/one-path-for-encoders.md): fronts and servers refuse this sink, and name `curlhttpsink`. What follows is from before that.

**How it showed.** With buffers of one size, the key held the first buffer of one sink and the rest of the other.

**Cause.** Only a piece's offset was checked. Version 1.22 opens a new connection for each piece, and returns no cookie, so nothing names its stream.

| option | |
|---|---|
| Bind a stream to its connection | Every piece would be refused. |
| A sink never replaces a value | Running a pipeline twice would fail. |
| **Mark the value with its sender, and with the sizes of that sender's streams that it has replaced** | It costs a lookup before the first piece, and some metadata. |

**What holds now.** A piece continues only a value from the same token and address. If two streams of one sender have reached its offset, it gets 412.

**Probing.** A token that may write may also read, so `Content-Range` tells it nothing new. But the lookup skipped a GET's last check, so a token that had just been revoked could learn the size of a later value. It now makes that check.

**Tests.** “two of gstreamers sinks on one key do not splice their streams” (since removed or renamed), and “a piece of a stream tells nothing of a value that was put after its token was revoked” (since removed or renamed).

**A copy carried the mark to another key,** where the same sender's next piece then continued the copy. The mark now covers the key (“a sink does not continue a stream that was copied over its own” (since removed or renamed)).

## What no rule can do

Take any history in which a piece of sink A is added to the value of a later sink B. Both have one token and address, or the mark refuses it, and the piece begins at the value's size.
Now let A end before B starts, and let B's input go on with that piece's bytes. B then sends the same request, byte for byte, on a new connection, at the same time. That is a pipeline that is run twice, which must work.
A server sees nothing but the requests, so it answers both histories alike. So every rule that refuses a splice refuses a restart, and one that refuses all splices must remember for ever each size at which a stream has stopped, in keys that are deleted too.

At first we refused only for a minute after a stream's last piece, and until the key was deleted. A model that tested the admitted limits then mixed two real sinks' streams in both ways.

## How it works now

A restart gives way. The mark, `x-amz-meta-shardwright-stream`, keeps each size at which a stream of its sender has stopped, with no time limit. Beyond 16 sizes it refuses every later piece.
The front, or the server if there is none, also remembers those sizes, so they outlast a delete. The cost is that a pipeline which is run again with its token and key gets 412 if it reaches exactly the size of an earlier run.

That memory is not durable. Two streams can still mix if the key is deleted or replaced, and the front restarts, while the first sink is silent.

**Tests.** “two sinks with one token do not mix their streams after a delete” (since removed or renamed), and “two sinks with one token do not mix their streams after a silence” (since removed or renamed).
