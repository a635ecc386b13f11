# A second run of a `souphttpclientsink` with one token can get 412

**Ended by** [one path for encoders](../../decisions/one-path-for-encoders.md): fronts and servers refuse this sink, and name `curlhttpsink`. What follows is from before that.

**Found by** the model that [kept two sinks from mixing their streams](../availability/soup-sinks-splice.md), as the cost of that fix.

**How it shows.** A pipeline is run again with its token, key and address. If one of its pieces begins where an earlier run stopped, that gets 412. After 16 runs that stopped at different sizes, every piece but the first does.

**Cause.** That piece may be the earlier run's, if that is only silent.

**Fix.** It is open. The two histories have the same requests, so [no rule can tell them apart](../availability/soup-sinks-splice.md#what-no-rule-can-do), and the sink returns nothing that a server gives it. We weighed two ways beyond the requests, and built neither:

| option | why not |
|---|---|
| Challenge with Digest, whose nonce the sink would return | The token would no longer be in the request, which is where a server reads it. |
| Have the front look up the process behind a connection | It works only for its own user on its own machine, and takes a search of all processes for each piece. |

**Cost.** None.

**Test.** “a sink that is run again with its token stores a longer stream” (since removed or renamed), an expected failure.
