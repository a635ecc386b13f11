# Starved of CPU, a bare majority lost contact and ordered nothing

**How it showed.** At its highest rate on 12 shared cores, a bare majority [answered no read for 27 s](../../runs/checking-the-promises.md#the-check-of-1d5677d7).
To repeat it, 13 of 25 servers ran `live` at 95 MB/s on four crowded cores, and 12 of them were swapped for the other 12. Each server got about a sixth of a core. In one run of `da1dde4c` nothing was read for all 35 s.

**Cause.** There were two, both in [the loops](../../decisions/event-loops.md). Each voter logged its ticks and indexes once a second, and each queue its waits.

- Only Raft's own task, its connections and the pings were urgent. Its clock, the log's writer, the applier, the requests for a read index and all disk work waited behind shares and repair, for up to seconds a turn.
  The leader made 2 to 7 of its 50 ticks a second, and so about one heartbeat.
- An urgent job still waited for a thread. Single servers went on making 2 to 6 ticks a second once the clock was urgent, and their peers took them for dead. We infer that both threads were in long jobs, such as coding a pack.
  With a bare majority, any silence of 2 s makes all 13 recover.

**Fix.** Those tasks are urgent, and so is the disk work that an urgent task asks for. When every loop is busy and the sockets or an urgent job have waited 5 ms, the watchdog's thread runs the urgent jobs itself, for at most half of its time.

| build | runs | in which all 13 lost contact | the machine's load |
|---|---|---|---|
| as before | 5 | 1 | 110 to 250 |
| urgent tasks, which wait for one other job after 5 ms | 1 | 1 | 190 |
| urgent tasks, and the watchdog stands in | 4 | 0 | 140 to 420 |

The shorter wait of the second row was kept in one of the last four runs. It made no difference that showed, and was dropped.

Four servers were also sent a HEAD twice a second, with a timeout of 5 s. At loads of 140 and 170, nearly all were answered from 12 s after the swap, and at three of the servers from 7 s.
With `da1dde4c` just afterwards, at 170, none was answered that was sent between 7 and 24 s.

**A wrong guess** was that locks which yield the processor added up to seconds. A trace of 13,000 context switches showed no loop kept off its core for over 0.1 s.

**What is left.** Clients' connections wait longest by design. At loads of 375 and 420 they waited for up to 15 s, and most probes timed out, although the leader stayed. That is [overload](../../decisions/overload.md), and admission's to end.

**Test.** `an_urgent_task_gets_its_timers_and_disk_work_while_every_loop_is_stuck`. The simulator has no processor time, so no test shows which tasks are urgent.
