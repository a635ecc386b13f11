# A restart beside a hung disk, and then eleven paused leaders, take over 20 s

**This is open.** It breaks the 20 s of promise 4, and loses nothing.

**How it shows.** In the simulator, one voter of 25 is faulty and the other 24 restart. Then eleven leaders in turn are paused just as they win, which makes 12 faults. These are the times until the first write, in one run each:

| the faulty voter | now | without the [canvass](bug-briefly-resumed-follower.md) |
|---|---|---|
| is dead, or hears nothing | 16.5 s | 12.2 s |
| has a disk that hangs | 21.1 s | 17.0 s |
| pings, and answers neither inquiries nor canvasses | 24.2 s | 17.1 s |

The last row took a change to the server's code. On 21 servers, the second took 19.1 s.

**The cause.** The restarted voters [wait 10 s](recovering-before-voting.md) for one that pings and does not answer. Each paused leader then costs an election timeout of 0.6 s, and the canvass waits 0.4 s more for it, until it seems to be down.
If another voter pings and never agrees, each canvass takes its full 0.6 s.

**Why it is not fixed.** It would not help to skip the voters that have long been silent, since all are waited for at once. The one that takes longest was heard a moment before, and may be a sound voter with the only copy of an acknowledged write.
To wait less for it, in the canvass or after the restart, would risk that write to save a few seconds of a very unlikely outage.

**Cost.** None, since nothing has changed.

**The test.** `a_restart_beside_a_hung_disk_and_eleven_paused_leaders_end_in_time` is an expected failure.
