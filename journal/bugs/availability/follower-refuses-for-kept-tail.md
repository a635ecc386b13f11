# A follower with room fell behind while the others had little

**How it showed.** In the simulator, with `log_memory_bytes` at 1,000, one voter had plenty of room and the other two did not. It took a few entries, and then none for 5 s. So it lagged, and refused its clients, for over a minute. Nothing was lost.

**Cause.** While most voters are short of room, each keeps a longer tail of the log in memory. But a follower went by its own room in judging whether its log was too large. That tail was over its limit,
so it dropped entries until each next checkpoint, which could not shorten the tail. With the default reserve this needs a `log_memory_bytes` of 16 MiB or less; the default is 64 MiB.

**Fix.** While that tail is kept, it is added to the limit.

**Cost.** Such a follower's log may take that much more memory: 64 MiB, by default.

**Test.** `a_follower_with_room_drops_no_entries_for_the_tail_that_it_keeps_for_others_without`.
