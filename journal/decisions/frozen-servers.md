# How long a frozen server holds writes

## The problem

No write through a front may wait 2 s when one server fails. With the leader of three frozen, [one waited 2.54 s](front.md#with-the-new-quorums).

In the logs of a wait of 1.80 s, there was a new leader 1.67 s after the freeze. The front's hedge and the dispersal's wait run beside the election, and add little. The election is three timers in series:
0.6 s of timeout, 0.06 s of grace, and [0.8 s of notice](quorums.md). They are counted in ticks of 20 ms, and each tick slept anew, so the lateness of over 70 wakes added up.

## The options

| option | |
|---|---|
| **On three, give up on a leader that does not even ping after 0.34 s and four round trips.** | That is a heartbeat and the 0.24 s that a leader gives its followers. Safety does not rest on it. A leader that stalls for so long now loses its office. |
| **Shorten a tick by the lateness of the last, up to half.** | A pause still counts for no more. A notice's 40 ticks take at least 770 ms, which is the lease and a tenth. |
| Count the silence before the election as notice. | It would save 0.25 s more, but is unsafe, by reading. A member that is resumed from a snapshot taken during a silence does not know that its later self has since renewed the other's lease. |
| Warn a peer as soon as it falls silent. | Only a later term ends a warning. So after any hiccup, the next freeze would cost 5 s. |
| A shorter lease and notice. | A survivor that stalls for longer than the lease waits 5 s, which would happen more often. |

## Figures

The slowest PUT through a front, in seconds, for each fault. PUTs began 20 times a second, 10 on 25 servers, or 3 with 16 MB. All shared three cores of a machine with a load of 90, on tmpfs.
The old build was a release, and the new one had debug assertions. The two changes were not timed apart: by arithmetic, the first saves 0.26 s, and only for the leader of three.

| servers | size | fault | before | after |
|---|---|---|---|---|
| 3 | 500 kB | leader frozen | 1.80 | 1.25, 1.36, 1.37 |
| | | follower frozen | 1.32 | 1.18, 1.25 |
| | 16 MB | leader frozen | 1.49, 1.94 | 1.27, 1.28 |
| | | follower frozen | 1.34 | 1.30 |
| | | leader killed | | 0.11 |
| 5 | 500 kB | leader frozen | 0.72 | 0.65 |
| | | follower frozen | 0.65 | 0.75 |
| | | leader killed | | 0.03 |
| 25 | 500 kB | leader frozen | | 0.68, 0.70, 0.72, 0.94, **2.43** |
| | | follower frozen | | 0.64 |
| | | leader killed | | 0.07 |

The 2.43 came seconds after the cluster had started, and its logs were not kept.
Three more freezes of the leader of 25, 3 s after the start and without a front, did not repeat it. On four shared cores, 2 ms apart, the slowest PUT took 0.67, 0.72 and 0.75 s. Two kills took 0.15 and 0.21 s, of which the election was 0.07.

Starved voters tick slowly, since only half a tick is made up for. In [the overloaded run with 12 down](../runs/checking-the-promises.md#the-check-of-187fbd4), two voters took 16 s to recover.
The others took from 3 to 9 s to report the missing leader, and an inquiry cannot begin before all 13 know of it. We have left that: a voter that counted the time in which it did not run would blame its peers for it.

## A dead leader's last messages

A broken connection ends a follower's election timeout. But a message of the dead leader that is handled after that starts it again, and the follower then refuses every pre-vote for 0.6 s. If it has the fullest log, nobody is elected meanwhile.
For 0.2 s after the break, each tick now ends the timeout again if the leader's port refuses connections. Only the time of an election changes, which the model checker leaves free.

The scenario in `quick_failovers.rs` kills the leader under 330 PUTs a second, while its last messages to some followers are held up. These are its slowest writes on 9 and 25 servers, with half of the seeds each.

| leader | seeds | over the target | the slowest, ms |
|---|---|---|---|
| killed, before | 140 | 10 over 150 ms | 643 |
| killed, after | 140 | 1 | 251 |
| frozen, after | 100 | 1 over 850 ms | 869 |

A real connection keeps its order, so there this needs a second connection or a detour, and we have not seen it. Eight kills of the leader of 25 real servers, before the change, gave a new one in 32 to 65 ms.
On that starved machine the slowest writes took from 46 ms to 1.7 s. In that last run the new leader was itself replaced. The 2.43 s above may have been such a second election, but no seed has repeated it.

## Where the time goes on 25 servers

They shared four crowded cores, and took 40 PUTs of 100 kB a second, which lasted up to 43 ms before the fault. Each figure is one fault, in ms.

| the leader is | a new one after | the slowest write |
|---|---|---|
| killed | 43, 64, 65, 66, 72 | 60, 76, 92, 101, 104 |
| frozen | 654, 655, 662, 663, 681 | 679, 683, 696, 702, 732 |

Each took one election, and the slowest write began within 7 ms of the fault. So the targets of 150 and 850 ms hold at this load. The 2.43 s did not recur.
`benchmarks/failures failover`, which runs `live` at 30 MB/s behind 1 Gbit/s, missed both on the same cores: 428 and 938 ms with `da1dde4c`, and 303 and 881 with [Raft's tasks urgent](../bugs/data-loss/starved-voters-stall-the-order.md), in one run each.
Standing without waiting for the next tick, and without jitter, would save 20 ms on average, by arithmetic. We left that, since it would not close the gap, and the jitter keeps candidates apart.
