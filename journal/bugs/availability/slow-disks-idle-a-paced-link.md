# With slow syncs a paced link stood idle, and writes took 9 s

**Found by** a model, as a tester, on real servers.

**How it showed.** Nine servers with links of 100 Mbit/s and syncs of 300 ms got 40 puts of 256 KiB a second. The links were 14% full, the median put took 9.2 s, and a sixth were refused. Unpaced, all took 1.2 s.

**Cause.** The links' window is what they carry in 125 ms, but a value keeps its place in it until most holders have synced it.

**Fix.** The window is stretched, up to eight times, while there is a line and the link is under half busy in both directions (`admission/stretch.rs`). In the simulator, the slowest write fell from 5.4 s to 1.8.

**Cost.** It takes a few seconds to stretch, and with slow disks only half of the links is used. A line is still judged by its bytes, so one that moves very slowly refuses late.

**Test.** `slow_disks_do_not_leave_the_links_idle` in `sim/src/scenarios/floods.rs`.
