# Returning voters stalled every write

Both parts are fixed: the leader's appends, and [the servers that measure their links](#servers-that-measure-their-links).

**Seen.** On [four sets and their voters](../../runs/separate-machines.md), five voters were killed under 30,000 writes a second, and returned together 8 s later. With `da1dde4c`, the cluster had kept up without them. Once they were back, it stored nothing for five seconds.

**Cause.** Raft sends a follower up to 64 appends of 1 MiB without waiting. The leader did that for all five, and each new entry then queued behind those on its link.

**Fix.** [A new leader's ration](large-tail-slows-failover.md) now also covers committed entries that are more than 1 MiB old. Once the leader commits, it allows what the link carries in 20 ms and two round trips.
The ration is never less than three times what the log grew by during a flight, so that followers gain on it. No test covers that floor.

| by itself | before | after |
|---|---|---|
| the slowest write in the simulator, as three of nine return behind 10 MB/s; four seeds | 1,756 to 2,265 ms | 130 to 287 |
| separate machines, 20,000 writes a second, one run each: the slowest write | 3,211 ms | 1,475 |
| the same: refusals; p99 of puts | 7,119; 811 ms | 137; 598 |

The test is `writes_do_not_wait_while_returning_voters_catch_up`. A second reader found no fault in the change, but did not run it.

**What is left.** On separate machines, writes still pause as the servers return: for about 0.4 s after an absence of 8 s, and for up to 2 or 4 s after one of 20 s. We have not found why. The returning servers all probe their links just then, and pages from the archive are not rationed.

## Servers that measure their links

A model reproduced such a pause in the simulator. Nine servers take 100 values of 64 KiB a second, and two return after 20 s.

| links, Mbit/s | `link_mbit` | slowest write before the return, ms | in the 8 s after it |
|---|---|---|---|
| 100 | set | 47 | 68 |
| 100 | not set | 46 | 197 |
| 30 | set | 118 | 309 |
| 30 | not set | about 110 | over 7,000 in three seeds of three, and in two some writes failed |

**Cause.** It lies in the measuring, since nothing else differs. By reading, a server that starts is not paced until a probe has succeeded, so its repair fills its link, and that spoils the probe. A probe also pulls 9 MB that no peer paces.
We have not told the two apart, nor shown that this is what the separate machines met. One run there failed 27 requests with `link_mbit=10000`.

**Fix.** Each server tells its peers what it has measured, and asks for that when it starts. So it is paced before it repairs, and its first probe can wait for 15 to 45 s. A probe of a slow link now keeps 25 ms of it in flight, and not 1.5 MB.
[A quiet return](../../decisions/quiet-return.md#the-links-rate) has the options. The messages need level 13, so a server that restarts at level 12 still begins unpaced.

**Tests.** `values_do_not_wait_for_returning_servers_that_measure_their_links` was the expected failure, and `values_do_not_wait_for_returning_servers_that_know_their_links` is its control.
`a_returning_server_has_its_links_rate_at_once_and_corrects_it_if_the_link_has_changed` doubles the link, and then quarters it.
