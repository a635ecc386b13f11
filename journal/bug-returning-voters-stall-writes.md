# Returning voters stalled every write

**Seen.** On [four sets and their voters](separate-machines.md), five voters were killed under 30,000 writes a second, and returned together 8 s later. With `da1dde4c`, the cluster had kept up without them. Once they were back, it stored nothing for five seconds.

**Cause.** Raft sends a follower up to 64 appends of 1 MiB without waiting. The leader did that for all five, and each new entry then queued behind those on its link.

**Fix.** [A new leader's ration](bug-large-tail-slows-failover.md) now also covers committed entries that are more than 1 MiB old. Once the leader commits, it allows what the link carries in 20 ms and two round trips.
The ration is never less than three times what the log grew by during a flight, so that followers gain on it. No test covers that floor.

| by itself | before | after |
|---|---|---|
| the slowest write in the simulator, as three of nine return behind 10 MB/s; four seeds | 1,756 to 2,265 ms | 130 to 287 |
| separate machines, 20,000 writes a second, one run each: the slowest write | 3,211 ms | 1,475 |
| the same: refusals; p99 of puts | 7,119; 811 ms | 137; 598 |

The test is `writes_do_not_wait_while_returning_voters_catch_up`. A second reader found no fault in the change, but did not run it.

**What is left.** On separate machines, writes still pause as the servers return: for about 0.4 s after an absence of 8 s, and for up to 2 or 4 s after one of 20 s. We have not found why. The returning servers all probe their links just then, and pages from the archive are not rationed.
