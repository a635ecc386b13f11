# The simulator's fault budget, and schedules that aim

**What holds now.** The simulator counts faulty voters from its own record of what it has done: the harmed disks, and the fewest other
servers that explain every pair that has been out of touch for over 3 s. The second part counts only while a Raft log has forgotten
something. Faults and schedules then spend that budget to the last server. [The simulator](../../crates/sim/FAULTS.md#the-fault-budget) has the rules.

## The problem

Twice, outside testing lost acknowledged writes to one old disk, and both times our budget had excused the loss by the server's own rule.

The first time, the simulator had rolled disks back in thousands of
seeds. It had restored a copy only once every sound peer had saved evidence that the disk had got further, and it had left
out rot that looked like a torn write. Both conditions were the server's own rule for noticing a rollback. So the simulator
drew exactly the faults that the server could handle.

The second time, the old disk had no link to the F other holders of a write. The servers' rule was that a candidate gives up on the
peers that it cannot hear. The budget counted every peer that an old disk could not hear, which is the same rule. So it took one faulty
server for F+1, and mended the links after a second. It also demanded progress only within a minute, and only with F servers cleanly
out of action. So it missed that a sick minority could keep a sound majority without a leader.

## Counting

| option | why, or why not |
|---|---|
| Count the peers that an old disk cannot hear. | It blames the sound end of a broken link. This hid the second loss. |
| Time each server's faults and each link's separately, and cover those that have lasted. | Two seconds each of a crash, a cut and the peer's pause keep two servers apart for six, and nothing counts. |
| Time each pair's outage, whatever causes it, and take a minimum vertex cover of the long ones. | Chosen. A server that is down is in 2F pairs, so servers and links need no separate rules. |

The cover is found by branching on the two ends of a pair. That is at most 2^12 branches, and is needed only while a log has forgotten something.

**How long is "in good time".** The allowance was 1 s, and is now 3 s of the servers' 5. A pair must then be in touch for 1 s, which was
0.6 s. So every 5 s hold one whole second of contact, in which a server must start, be heard and hand over the end of its log. We chose
these by that argument and did not search for the limit; with 4 s a deadline could fall inside the only contact. Two details make the 3 s true. When faults
are ended early, stopped voters start at once and not within the supervisor's second, and requests to a disk that was slow finish within 100 ms.

The time starts when a server first runs on the forgetful log, since until then nothing can depend on it. It starts again whenever no
voter runs, so a power cut of all may last for any time.

## Keeping to the budget

| option | why, or why not |
|---|---|
| Each fault checks the budget before it strikes. | Short faults can follow each other into a long silence, and every new kind of fault would have to take part. |
| Let runs exceed the bound, and excuse what follows. | An excuse is what hid the bug. |
| Measure each silence, and end all faults early when the budget is overdrawn. | Chosen. The faults need not know of it, and it is in force only while a voter's log has forgotten something. |

## Spending it

A budget finds nothing unless the faults reach its limit. A faulty server now gets up to three ailments at once. The schedule
`FaultyMinority` keeps exactly F voters faulty after a forgotten write. Elections are ambushed at the first disk write of a new term, and
just after a win. One ending in three leaves F servers of each set sick for good, and demands a write within 20 s.

On the server of `80c4248`, 32 of seeds 0 to 499 then failed, with sizes and sets left to the seed. With the old budget 100,000 had passed.

| failure | seeds | the first |
|---|--:|--:|
| a forked history, each time in `FaultyMinority` | 9 | 55 |
| no leader for 20 s | 22 | 20 |
| no progress for a minute under a leader, [explained since](../bugs/suspects.md#voting) | 1 | 325 |

The stories in `crates/sim/src/scenarios` tell the same faults exactly. This is how many runs failed on that server.

| story | of 20 on 3 servers | of 20 on 5 | of 2 on 25 |
|---|--:|--:|--:|
| an old disk with no link to the holders, and a crash 3 s after the write | 20 | 20 | 1 |
| the same with the crash at once; and with a disk that lacks only the last write | 20; 20 | 20; 20 | 2; 2 |
| one slow disk with the longest log | 16 | 14 | 2 |
| F slow disks with the longest logs | 16 | 19 | 2 |
| F servers in a crash loop, in turn | | 20 | 2 |
| F servers with the longest logs that crash every 2 s | 7 | 19 | 2 |
| an old leader that reaches a single peer | 20 | 20 | 2 |
| F deaf servers; F mute ones | 13; 13 | 12; 12 | 2; 2 |
| `raft/` out of sight for a second; that on F voters and then a lost disk | 20; 20 | 20; 20 | 2; 2 |

## The first schedules

With the first budget and random faults alone, none of the five planted flaws of recovery showed in 200 seeds of one set of
three. With the second budget and its schedules, these many of the same number of seeds failed.

| flaw | seeds |
|---|---|
| `SkipStartupCheck` | 23 |
| `TrustRestartedVoters` | 6 |
| `DiscardIdentity` | 24 |
| `DeposeFoundDisk` | 6 |
| `IgnoreDivergence` | 27 |

The server as it was before the start-up check was rebuilt failed 111 of 600 seeds. The rebuilt one had three more
[bugs](../bugs/earlier.md#found-by-the-aimed-schedules).

## Wrong guesses

- **That a truncated log would make a fork.** The log's format now shows a file that has been cut short, so the test demands
  that no second history is written.
- **That the minority's history could be read with the rolled-back server's true disk.** Its peers have by then seen the old
  copy get further, and refuse the true one. The tests follow the runbook instead, with `--abandon-history`.
- **That any rollback of a subscriber would show `TrustOldShares`.** A restarted server does not say that it is up until it
  holds every committed pack, whether or not it has been found out. The flaw matters only for a pack that the lost writes
  had helped to cover and that commits later, so the schedule holds such a record back.
- **That any old leader with one peer would block an election.** Only 1 run in 20 failed on five servers. The peer that it reaches
  must also have the longest log of the sound ones. Then that peer refuses all the others, and is refused itself.
- **That the check of progress should overlap its requests,** so that one which was stuck would not count against the servers. Some seeds give a server
  5 KB for writes, and two uploads then starved each other for good. The check then made one request at a time, and [now has three clients](../bugs/suspects.md#healing-and-space).
