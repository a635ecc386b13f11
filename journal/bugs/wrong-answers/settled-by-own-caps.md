# A server judged `settled` by caps that nobody enforced

**How it showed.** A server with a smaller `history_bytes` than the leader's never said `settled`.

**The cause.** Only the leader trims history, by its own setting and disk, but each server compared the history with its own setting.

**The fix.** The leader's pings carry its caps, and every status uses those. That costs a few bytes in each ping.

**The test.** `a_server_that_would_keep_less_history_than_the_leader_still_says_settled`.
