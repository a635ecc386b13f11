# Moving the voters to another set

**What holds now.** `cluster move-voters` ends one Raft group at a *hand-over* entry, and a later set continues its history (`core/src/model/seat.rs`). No process restarts.

## The problem

The first set voted for ever. So a cluster that began on three machines survived one failure, however much it grew, and those three could never leave. About 90 lines assumed that set 0 votes.

## The protocol

| option | what is wrong with it |
|---|---|
| Joint consensus across the two sets | Inquiry, canvass, continuity and named quorums all count the servers of one set, and rest on its pings. Each would need a second form. |
| A new generation, as in `cluster recover` | It closes all sessions, skips positions, suspends keys and restarts every server. |
| Stop the old group, and then copy its last checkpoint | The pause grows with what compaction has just rewritten. If the source dies then, the whole index is copied again while nothing is served. |
| **The heirs copy a checkpoint, and pull entries up to the hand-over** | It needs a second, small applier. |

Only the last was built. Four choices made it smaller than planned.

- **The old voters never apply the hand-over.** The plan was to apply it and then refuse requests, which needs a check on every path that reads. A voter that stays one entry short needs none:
  every later read index is one that it never reaches. Nor can its checkpoints name foreign voters, or its lineage gain an entry that the new group lacks.
- **The role moves only to a higher set id.** An empty index lists set 0 as the voters, and an old one some earlier set. With a way back, wiped servers could elect each other. Without one, "which set votes" is a number that only rises, and gossip takes the maximum.
- **An heir starts as a restarted voter,** so a disk that is restored and founds a second time is an ordinary old disk. The cost is that an heir which dies during the hand-over is waited for, 5 s.
- **An heir that misses the hand-over restarts,** if its copy is older than what it has already served from. Hiding that gap would have put a second state behind every request, for a server that was faulty anyway.

## What the model checks

`core/tests/model/succession.rs` searches every order of events for two sets of three, in each of which one server may go back to its first disk at any time. That is 117,954 states. It uses the real `Seat`. Raft and its recovery are single steps there, since the other scenarios check those.

| rule left out | what the search finds |
|---|---|
| The old voters stop short of the hand-over. | Both sets answer. |
| A former voter answers its old peers with the news. | Both sets answer: one voter has retired, one is on an old disk, and the third never had the entry. |
| The old voters stay until the new group has committed. | Nobody is left to give the heirs the hand-over. |
| An heir pulls entries until then, too. | No heir has the hand-over, so none can lead. |

## Measured

`cluster up` on a crowded machine, with `bench put --size 64K --rate 40` running and an index of under 1 MB. Each is one run, and no request failed or was retried. No large index has been moved.

| move | the command | from the hand-over to a leader | slowest write |
|---|---|---|---|
| 3 to 5 voters | 1.9 s | 0.36 s | 0.25 s |
| 5 to 9 | 1.6 s | 0.40 s | 0.34 s |

## Wrong guesses

- Heirs were sent changes of membership as empty entries, since the hand-over replaces the membership anyway. The simulator compares all checkpoints of one entry, and failed 18 of 60 seeds in which a voter was wiped during a move. Heirs now apply exactly what voters do.
- The two groups' waits add up. After a power cut at the hand-over, with a wiped server in each set, the old voters waited 10 s for theirs and then the new ones 10 s more, which broke promise 4.
  New voters now wait 5 s for a server that has already had its time to load. Subscribers also sat out a 4 s timeout on a new relay that was down, and now probe it at once.
- A server founded its log only while its set was the newest to have the role. One that was down for all of that time would never have voted, although its set may need it to finish the next hand-over.

## Costs

A voter keeps up to four times its log's tail in memory while an heir is named. If a pass over the index takes longer than that lasts, the move waits until the load falls.
After a move each server goes over its set's pack table once, as after a snapshot. There are two more notes in a data directory, and losing either does no harm.

## Tried on real servers

Three writers checked each position, read each write back through any server, and read them all at the end. Each host kept the file that it was first given, unless a runbook said otherwise.

- **What held.** Sixteen moves in which one server of each set was killed, frozen, wiped or put on an old disk, half of them with all others killed too. The longest pause was 11.7 s, after all were killed and one was wiped.
  A set that slept through two moves and the removal of both earlier sets. The steps of `docs/growing.md` from a directory of format 10, through a `front`, and then `replace`, `add-set` and `rotate-ca`.
  A recovery between two moves, a move from dedicated voters, and a raise of the level during a move. Without load, `cluster up` resumed on other ports and as a clone. Formatting all new voters again founded no empty cluster.
- **What was mended.** [Servers restarted themselves in a loop](../bugs/data-loss/two-saves-of-the-signpost.md). `status` pointed to `cluster recover` only for set 0. A new voter with its first file, an index and no Raft log refused to give a report.
- **What was mended later.** [A running backup did not follow](../bugs/wrong-answers/backup-stays-with-a-drained-set.md), and [an old voter that had been down never exited](../bugs/wrong-answers/removed-voter-never-exits.md).
- **What remains.** All three old voters, put back on disks from before the move, acknowledged writes for half a second before they were told of it. The new voters then stopped for a diverged history.

## From 3 servers to 25

`benchmarks/growth` has the black-box checker replace the set three times, under live video and the checker's own clients. It kills the leader twice before each step, and F of both sets, or all, during each move and each drain.

These are single runs of seed 1, all but the last at 5 MB/s, on tmpfs and on four cores that others were using too, at a load of 90 to 320. The last step runs 34 servers, and the checker's crowds of downloads weigh far more than the video.

| run | moves | drains | verdict |
|---|---|---|---|
| 3, 5, 9, 25 with `da1dde4c`, and the checker's tiny logs and checkpoints | 7, 6 and 10 s | 16, 52 and 56 s | No loss or wrong answer in 102,195 requests. But 31 slow downloads were cut with no fault to explain it, all in 25 s during which running servers kept losing contact. |
| the same with a later build | 3, 7 and 14 s | 14, 23 and over 120 s | It broke off in the last drain, in which servers again lost contact. |
| 3, 5, 9 with the default settings, which the benchmark now uses | 4 and 10 s | 11 and 24 s | No violation in 66,951 requests. The slowest write took 11 s. |
| 3, 5, 9, 25 likewise | | | It broke off in the first move, which found no leader. A restarted server then took 17 s just to open its ports. |
| 3, 5 likewise | 3 s | 11 s | No violation in 63,342 requests. The video gave up none, and its slowest write took 2.4 s. |
| **3, 5, 9, 25 likewise, at 2 MB/s,** while the load fell to 60 | 3, 9 and 15 s | 16, 20 and 40 s | No violation in 127,092 requests. The video gave up none, though all 34 servers were killed in the last drain. Its slowest writes took 4.9, 1.7 and 9.6 s. |

We take the failures for starvation, which is a known issue. In the third, the video gave up 87 requests, 80 of them in the first step. There the old set could be gone before a round ended that knew only its addresses, so the drain now waits for that round.

On an idle machine, `benchmarks/growth --rate 50` passed with `4e13b870`. It checked 187,241 requests, and none was given up.

| step | move, s | drain, s | slowest write, ms |
|---|---|---|---|
| 3 to 5 | 2.6 | 8.8 | 3,162 |
| 5 to 9 | 4.9 | 9.6 | 502 |
| 9 to 25 | 4.5 | 12.1 | 4,129 |

The steps of this mechanism are in [the design](../../docs/design/sets.md#a-move-of-the-voters).
