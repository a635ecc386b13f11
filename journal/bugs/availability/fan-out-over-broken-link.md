# Beside one broken link, every write waited for its fan-out to fail

**How it showed.** We let the simulator's clients send a write each second without waiting for the last. In one seed of 600, a sound gateway then completed none for ten seconds on end, and its clients missed the limit of 20 s.

**The cause.** Two other servers could not reach each other, and the cover needed one of them. The gateway gave both a part of each pack to fan out, so the first attempt always timed out.
Each pack kept its place in the dispersal window for that long, and the writes behind it used up their time in the queue. With the usual settings that takes ten or more of 25 servers down, and adds a second to each write.

**The fix.** Pings already say whom each server cannot reach. A server gets no part if more cannot reach it than the cover can do without (`node/src/write/fan_out.rs`).

**The cost.** While the link is broken, fewer servers' links carry the parts.

**The test.** `a_fan_out_leaves_out_a_source_that_is_known_to_have_a_broken_link`.
