# A swamped server lost every segment of a `souphttpclientsink`

**Ended by** [one path for encoders](../../decisions/one-path-for-encoders.md): fronts and servers refuse this sink, and name `curlhttpsink`. What follows is from before that.

**What happened.** Beside a crowd that [swamped](../../decisions/swamped-links.md) its server, none of four such sinks stored its segment of 100 KB. No release had this bug, and no write had been acknowledged.

**Why.** The sink's first request has a body but no token, so it did not count as an encoder's. It is challenged, and the sink then sends its token without the body. The server keeps that body with the connection, and a swamped one closed the connection.

**The fix.** That sink's requests are never part of a crowd, and all four were stored.

The whole design [was later withdrawn](../../decisions/swamped-links.md#why-it-was-withdrawn), and this fix and its test are in its patch.
