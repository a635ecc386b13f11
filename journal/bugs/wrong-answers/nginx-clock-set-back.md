# After nginx's clock was set back, it got writes on reused connections refused

**How it showed.** nginx's clock stepped back. A token's playlist that was not the first request on its connection then got 409, until the clock had caught up or ten minutes had passed.
After a longer step, all such writes got 503. Nothing that was acknowledged was lost.

**Cause.** Only [a count of requests](balancer-clock-shuts-out-token.md) tells a new write with an earlier time from a late copy of an old one. nginx counts connections, and has no count or monotonic time for requests.

**Fix.** When an encoder's write arrives, nginx opens a connection to itself with `auth_request`, and the id ends with that connection's number. Every such write does so, also the first on its connection:
numbers that were taken at two different points would not be in the order of arrival. If that connection fails, the write goes on without a number.

Closing the client's connection after each write would have dropped those that are pipelined behind it. Taking such writes regardless would have let a paused server [undo later ones](../data-loss/balancer-repeats-write.md) again.

**Cost.** One connection over loopback for each write with a token; the body does not pass through it. Like HAProxy's, the configuration now needs a loopback address that only Linux has by default.
It also needs the module `auth_request`, which Debian's and nginx's own packages include. The configuration must be printed again.

**Test.** “playlists are taken after the balancers clock is set back” (since removed or renamed), with both programs.

A first form of that test also set the clock an hour forward. HAProxy 2.6 then answered the next write with 502 in a third of the runs. Its timers follow the time of day, which is the likely cause; we have not confirmed it.

**Tried against it.** 600 writes whose clients hung up at once, half of them in chunks, were all stored, and 15 playlists that were each sent 20 times in that way ended with the last. A paused server undid no write.
