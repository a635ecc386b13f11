# The simulator's fault budget, and schedules that aim

## The problem

Outside testing lost acknowledged writes with one old disk, although the simulator had rolled disks back in thousands of
seeds. It had restored a copy only once every sound peer had saved evidence that the disk had got further, and it had left
out rot that looked like a torn write. Both conditions were the server's own rule for noticing a rollback. So the simulator
drew exactly the faults that the server could handle.

## The budget

Promise 1 counts an old disk as a failure whether or not anyone has noticed, and counts a server that stays silent as down.
The simulator now keeps its own record of what each disk has forgotten. There were three ways to keep to that budget.

| option | why, or why not |
|---|---|
| Each fault checks the budget before it strikes. | Short faults can follow each other into a long silence, and every new kind of fault would have to take part. |
| Let runs exceed the bound, and excuse what follows. | An excuse is what hid the bug. |
| Measure each silence, and end all faults early when the budget is overdrawn. | Chosen. The faults need not know of it, and it is in force only while a voter's log has forgotten something. |

## The schedules

With the old budget and random faults alone, none of the five planted flaws of recovery showed in 200 seeds of one set of
three. With the new faults and schedules, these many of the same number of seeds failed.

| flaw | seeds |
|---|---|
| `SkipStartupCheck` | 23 |
| `TrustRestartedVoters` | 6 |
| `DiscardIdentity` | 24 |
| `DeposeFoundDisk` | 6 |
| `IgnoreDivergence` | 27 |

The server as it was before the start-up check was rebuilt failed 111 of 600 seeds. The rebuilt one had three more
[bugs](bugs.md#found-by-the-aimed-schedules).

## Wrong guesses

- **That a truncated log would make a fork.** The log's format now shows a file that has been cut short, so the test demands
  that no second history is written.
- **That the minority's history could be read with the rolled-back server's true disk.** Its peers have by then seen the old
  copy get further, and refuse the true one. The tests follow the runbook instead, with `--abandon-history`.
- **That any rollback of a subscriber would show `TrustOldShares`.** A restarted server does not say that it is up until it
  holds every committed pack, whether or not it has been found out. The flaw matters only for a pack that the lost writes
  had helped to cover and that commits later, so the schedule holds such a record back.
