# With a short request timeout, one slow disk could make every write late

**How it showed.** In seed 1903158 of the simulator at `dcdae208`, sound gateways answered `too few servers answered in time` for ten seconds on end, and missed the limit of 20 s.
Of 25 servers, 11 were absent, and one more answered pings but had a disk that took seconds. The request timeout was 1 s, and `straggler_wait_ms` was 30.

**The cause.** The wait for stragglers grows with the cost of doing without them, up to 13 times with 25 servers. So it was at least 390 ms. But the first attempt to disperse a pack has only
a quarter of the request's time, and ended before that. Every pack wasted its first attempt, and waited again in the second: 640 ms in all, although the other servers had answered in 6 ms.
A write of two packs that went one at a time could never finish. The budget for hedging, which we first suspected, was full.

**The fix.** `straggler_wait_ms` now grows to at most an eighth of the request's time (`node/src/write/disperse.rs`).

**The cost.** With such settings, further layers are sent sooner. Nothing changes with the defaults, where the least wait is at most 195 ms and the first attempt has 1 s.

**What is left as it was.** The wait also grows with the time that the majority took, which keeps a busy cluster from adding to its own load. If the majority is slow too, a pack can still need a second attempt.

**The test.** `the_wait_for_slow_disks_leaves_time_for_a_write_with_a_short_timeout`.
