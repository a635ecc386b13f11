# Small puts with long headers left the leader's link idle

**Found by** a model, as a tester.

**How it showed.** With 15 servers behind 25 Mbit/s, 640 puts with 1.5 kB of metadata took 5.8 s. With `f2a1a64e` they took 1.9 s.

**Cause.** A gateway might have in flight only a fifteenth of what the leader's link carries in 125 ms, which is one or two such records. That assumes that every gateway has such work, and that none of it compresses.

**Fix.** While values' records wait for their permits and are then quick, their weight falls by a third for each window of them. A late one doubles it, and an idle gateway begins afresh.
Dividing the link among only the gateways that have had writes was not tried: a flood that began at all of them would find each alone.

**Cost.** The first round trips are still narrow. In an overload the leader's queue swings, where it was steady.

**Test.** `small_puts_with_long_headers_keep_the_leaders_link_busy`. Through one gateway, the simulator's 640 puts took 2.9 s before, and now take under 1.5.
