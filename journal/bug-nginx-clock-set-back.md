# After nginx's clock is set back, it gets writes on reused connections refused

**This is open.**

**How it shows.** nginx's clock steps back. A token's playlist that is not the first request on its connection then gets 409, until the clock has caught up or ten minutes have passed.
After a longer step, all such writes get 503. Nothing that was acknowledged is lost. ffmpeg opens a connection for each write by default, and is not affected.

**Cause.** Only [a count of requests](bug-balancer-clock-shuts-out-token.md) tells a new write with an earlier time from a late copy of an old one. nginx counts connections, and has no count or monotonic time for requests.

**What was considered.** Closing the connection after each write would drop those that are pipelined behind it. The connection's number orders nothing among connections that stay open.
Taking such writes regardless would let a paused server [undo later ones](bug-balancer-repeats-write.md) again.

**Test.** `playlists_are_taken_after_the_balancers_clock_is_set_back`, which passes with HAProxy.

A first form of that test also set the clock an hour forward. HAProxy 2.6 then answered the next write with 502 in a third of the runs. Its timers follow the time of day, which is the likely cause; we have not confirmed it.
