# A restart beside a hung disk, and then eleven paused leaders, took over 20 s

**How it showed.** In the simulator, one voter of 25 is faulty and the other 24 restart. Then eleven leaders in turn are paused just as they win, which makes 12 faults. These are the times until the first write, in one run each:

| the faulty voter | then | without the [canvass](../data-loss/briefly-resumed-follower.md) |
|---|---|---|
| is dead, or hears nothing | 16.5 s | 12.2 s |
| has a disk that hangs | 21.1 s | 17.0 s |
| pings, and answers neither inquiries nor canvasses | 24.2 s | 17.1 s |

The last row took a change to the server's code. On 21 servers, the second took 19.1 s.

**The cause.** The restarted voters [wait 10 s](../../decisions/recovering-before-voting.md) for one that pings and does not answer. Each paused leader then cost an election timeout of 0.6 s, and the canvass waited 0.4 s more for it, until it seemed to be down.
If another voter pinged and never agreed, each canvass took its full 0.6 s.

**Fix.** An election that [F+2 voters have agreed to](../../decisions/quorums.md) waits only 60 ms for the rest. Only the last, which has a bare majority, waits longer. `core/src/recovery/timers.rs` asserts that the sum is under 20 s.

**Cost.** That of those quorums.

**Test.** `a_restart_beside_a_hung_disk_and_eleven_paused_leaders_end_in_time`.
