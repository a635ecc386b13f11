# GStreamer's `souphttpclientsink` drops its last buffer

**Ended by** [one path for encoders](../../decisions/one-path-for-encoders.md): fronts and servers refuse this sink, and name `curlhttpsink`. What follows is from before that.

**Found by** a model that tested clients and connectors. It is the sink's bug, and not ours.

**How it showed.** A stream that went through a front lacked its last buffer, and the pipeline exited with 0.

**Cause.** At the end of a pipeline the sink waits only for a request that is under way, and not for buffers that it has queued. We put a tap before each of five servers, and sent each six buffers, 0.25 s apart, with version 1.22.0:

| server | runs of 20 in which the sink never sent its last buffer |
|---|---|
| a front | 19 |
| one of ours | 19 |
| a plain one that answers 200 at once, after 5 ms, or after 400 ms | 18, 19, 14 |

In all 40 runs with ours, the stored size was exactly what the sink had sent.

**Fix.** None is possible, since no request is open then whose answer could be held back. The manual said that a front prevents this, and now says that it does not.

**Test.** “gstreamers sinks publish to a server and through a front past a frozen one” (since removed or renamed) keeps the pipeline running, and demands every byte.
