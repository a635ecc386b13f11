# With megabytes uncommitted on slow links, a failover could take over a minute

**This is open again.** The test's three seeds passed by chance: of 50, six miss the 20 s at `ddca9a6`. In one that we traced, the voters lost contact with each other while tails were being sent. `megabytes_that_are_uncommitted_hold_up_none_of_many_failovers` has the expected failure, and plays up to 100 seeds until one fails.
Left to try: send no tail while a copy for the same voter is still queued.

**What holds now.** A leader has at most 512 KiB uncommitted, plus what it has committed in about the last half second, plus one record (`core/src/voting/window.rs`). The bug broke the 20 s of promise 4, and lost nothing.

**How it shows.** In the simulator, the leader of nine dies during a burst of deletes with keys of 1,000 bytes, which reach only one follower. Each server's link then carries 1 MB/s.
The table has the seconds until the next write, for six seeds. A run was ended after a minute.

| | 2,000 deletes | 4,000 deletes |
|---|---|---|
| as it is | 0.2, 0.8, 4, 19, 22, 35 | 20, 24, 27, 58, over 60 twice |
| if a tail is asked for once a minute | 0.2, 0.8, 4, 17, 17, 33 | 4, 21, 22, 24, 28, over 60 |
| without the [canvass](bug-briefly-resumed-follower.md) | 0.04, 0.04, 0.7, 2, 11, 24 | under 2 five times, over 60 once |

**The cause** has three parts.

- A leader could have 16 MiB uncommitted, however slow the links are. A successor that inherits them commits nothing until F others have them too. At 1 MB/s, 20 s are enough for four copies of 5 MB, or twelve of 1.7 MB.
  That was always so, but a follower without those entries usually won. The canvass now finds them, and cannot tell that they were never acknowledged.
- Each voter that canvasses fetches the whole tail from its holder, and asks again every second although it may be on its way. Up to 376 MB were sent in one failover.
- The simulated link has one queue, and these servers had not measured it. So pings wait behind the tails, and the voters take each other for dead. We have not tried real servers, whose lanes are separate connections.

**What was tried.** Asking only once a minute sends fewer copies, and still misses the limit. It is also unsafe: a restarted voter's inquiry goes on without a tail that has not come by its deadline, so one lost message could cost a write.
Keeping proposals out of the log while 512 KiB are uncommitted made the test's three seeds pass. But by arithmetic a fixed limit would bound the log at 5 MB/s where a commit takes 100 ms.
So the limit grows with what the links have just carried, as TCP's window does.

**Cost.** After a rest, a burst of 4 MB of keys takes about three commits instead of one.

**What is left.** The links may slow to 1 MB/s just as the leader dies. By arithmetic, 25 voters can then miss the 20 s if they were committing 2.4 MB/s of entries or more. That has no test.

**The test.** `megabytes_that_are_uncommitted_hold_up_no_failover_on_slow_links`. On real servers, `the_leaders_log_stays_bounded_while_a_majority_cannot_write` now finds up to 0.8 MB in the log, so its limit went from 20 MiB to 4.
The 16 MiB now bound what waits in memory, which `waiting_proposals_and_uncommitted_entries_together_stop_at_16_mib` checks.
