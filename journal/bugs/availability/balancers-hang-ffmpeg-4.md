# Both balancers hung ffmpeg 4.4

**Found by** a model that tested clients and connectors.

**How it showed.** With `-http_persistent` it stored 1 to 3 objects of 7, and waited for ever. No release had this.

**Cause.** [A first fix](../wrong-answers/balancer-drops-pipelined-writes.md) kept all answers from a persistent ffmpeg. Version 4.4 waits for those to HLS.

**Fix.** HAProxy passes such a connection to a front, which answers until its client pipelines. nginx keeps silent only from version 5 on. That rule ended at 8, until a model that tested live video saw version 9 lose segments while a server was paused.

**Cost.** Through nginx, an older version, or one with its own `-user_agent`, can lose pipelined writes. A future one that waited for answers would hang.

**Test.** `ffmpeg_4_gets_the_answer_that_it_waits_for`, and “ffmpegs pipelined writes are passed on and repeated though it has hung up” (since removed or renamed) for version 9.
