# With `--epoch-locked`, two dead encoders' last segments were replayed without end

A model, as a tester, stopped two encoders during an outage. Once their fronts had delivered, the output gained 100 segments a second.

What was new was judged by the order of storing. The second backlog was stored later, so `join` broke back to it, handed over to the first for its last segment, and began again.

An input that has had the output's numbers, and has not gone back since, is now judged by its numbers, so nothing of it is shown twice. Keeping the floor from falling in a handover, which was suggested, still replays the backlog once, and makes the newest segment of an encoder that is ahead look stale. The cost is that the stream waits for a locked encoder that lags. A `join` that starts when that is already far behind may repeat its window once.

The test is `a_backlog_that_comes_after_the_others_is_not_shown_again`.
