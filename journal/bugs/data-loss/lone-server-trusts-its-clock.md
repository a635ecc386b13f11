# A server that had heard no peer trusted its own clock

**Found by** a model, as a tester, on real servers. It is fixed.

**How it showed.** After an outage, the first server to start had a clock that was two hours fast. It told a front that its tokens had expired, and the front dropped all 60 segments that it held.
The other way round, a server outside the voters' set restarted with a slow clock and reached none of its set. Expired tokens and presigned URLs read and wrote through it.

**Cause.** With no peer heard, `Clocks::time` gave the server's own clock as exact. With fewer than F+1, it took the slowest and the fastest for bounds, though all may be wrong. Nothing told the callers.

**Fix.** The time is a `Present`, which is known or unknown, so each caller must say what it does without it. It is unknown until F+1 clocks have been heard, and again after a possible suspension.

| who asks | while it is unknown |
|---|---|
| the end of a token, a temporary key, a URL or a form; a new credential; the dates in lists of buckets, uploads, parts and credentials | waits as any request does, and then gets 503. Encoders do not repeat a write, so an immediate 503 would lose some at each start. |
| a signature's date | is accepted if the server's own clock bears it out, and otherwise waits and gets 503. `status` must work at a lone server, and the last servers of a set must serve. |
| the time in a proxy's write id; a retention's end | 503, the first only if the server's own clock objects |
| `Date`, and the expiry that a put announces | are left out |
| a leader that dates a batch | drops it, and its proposer sends it again |
| a value's date | goes by the time that the log knows to have passed. At level 12 a subscriber lacks that, and answers 503. |
| caches, queues and merging | guess by the server's own clock, which can only waste work |

**Cost.** A server that restarts while most of its set is down refuses credentials that expire. It could take the voters' time instead, but no message carries that.
Such a server, with a clock that is slow by as much, still accepts a copy of a signed request that is over 15 minutes old. So does any server while the time is in doubt.

**Tests.** `the_first_server_to_start_refuses_nothing_by_its_fast_clock`, `the_only_server_of_a_set_revives_nothing_by_its_slow_clock_and_serves_the_rest` and `the_time_is_unknown_until_three_clocks_of_five_are_heard_and_again_after_a_doubt`.
