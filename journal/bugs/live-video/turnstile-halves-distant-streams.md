# On a long network, a few large writes at a time went at half their pace

**Found by** the suite: `segments_that_come_back_to_back_through_a_proxy_keep_pace` failed once, with 60 playlists written during 30 segments.

**How it showed.** That was first blamed on a lack of cores. But the count was 54 under `strace`, and 55 beside eight busy loops, against 30 for the last release. The test had always been close to its limit.

**Cause.** [The turnstile's window](../availability/overload-on-few-cores.md) allowed a write 250 ms, plus the time that one takes alone. It learned that time only from a write that was alone.
With round trips of 100 ms every write takes 400 ms, so the window fell. But it lets in one value more than fits, and so came to rest at two segments. None was ever alone. A slow disk had the same effect.

**Fix.** The window allows for the network's round trips from the start, as the limiter does. And a late write takes its own bytes off the window, which therefore falls until a write is alone or in time.

**Cost.** Under overload, one value less is in flight at each gateway.

**Tests.** That one, which now counts 31, and again runs beside others. `a_few_large_writes_that_are_always_a_little_late_get_their_window_back` and `a_long_network_does_not_narrow_the_window`.
