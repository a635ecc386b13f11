# A follower that went back for a moment helped to elect a leader without an acknowledged write

The waits and figures here have since been replaced by [quorums that share two voters](../../decisions/quorums.md).

**How it showed.** A follower acknowledged a write that only a bare majority had. Within 2 s, and so [unnoticed](resumed-server-trusted.md), it was resumed from a snapshot of before that, and the leader died.
It then helped to elect one of the F that lacked the write, and nothing halted. The other holder was sound and prompt, and refused its vote, but a majority wins without it. With five servers that is two faults, and it went wrong in 19 seeds of 20.
The model showed two more ways. A follower that forgets its vote gives a term two leaders, and one that forgets its leader helps the one before to serve a stale read.

**Cause.** The two majorities had only the resumed server in common, and an election asked nobody else.

**Fix.** A voter *canvasses* all the others before it confirms its vote, and so does the candidate (`core/src/recovery/canvass.rs`). Each enters the new term, and agrees unless it has a fuller log or knows of another candidate with a majority.
Every majority has a sound member, so every sound voter has agreed to the leader. A fuller tail is fetched, as [after a restart](../../decisions/recovering-before-voting.md), and the candidate appends it and stands again at once.

A voter is waited for 0.5 to 0.6 s, or 0.1 to 0.2 s if it seems to be down. [One that is later than that](brief-resumption-forks.md) is still overruled.
An answer needs no disk, so a hung one delays nothing, and neither a hand-over nor any other election waits at all if every voter answers.
Those who know of a canvass do not stand for 0.9 s, since a voter that pings and never answers would otherwise make every election time out.

| other ways | what is wrong with them |
|---|---|
| Only the candidate waits. | It may be the faulty one, and have no link to the holders. |
| A refusal by a fuller log is a veto. | A voter that is too sick to win could block every election. |
| A voter that loses its leader recovers as after a restart. | Each dead leader is waited for 5 s, and 12 in turn break promise 4. With a wait of 1 s, and only for those that ping, hand-overs failed, and by reading a forgotten vote is missed. |

**Cost.** These are the median times until the next write in the simulator, on 25 idle servers (3 seeds) and on five (7 seeds):

| | before | now |
|---|---|---|
| the leader is killed, of 25 | 33 ms | 150 ms |
| the leader is paused, of 25 | 550 ms | 1.0 s |
| it is killed while one other disk hangs, of 25 | 34 ms | 160 ms |
| it is killed just after a write that 12 have missed, of 25 | not measured | 250 ms |
| two leaders are killed in turn, of five | 330 ms | 500 ms |
| 12 leaders are killed in turn, of 25 | 3.2 s | 3.4 s |

On 25, each leader that is paused as it wins adds 1.0 s. After a slow restart, eleven of those [break promise 4](../availability/paused-leaders-after-a-restart.md).
An election of 25 takes up to 1,200 more small messages, of three new kinds. No stored format has changed. A write that reached only a minority before its leader died now usually takes effect; it always might.
The new leader must then send it to all. With megabytes of such writes, on nine servers with links of 1 MB/s, a failover in the simulator took a median of 4 to 13 s instead of 1 to 3, and up to a minute instead of 24 s. At 3 MB/s neither took 5 s. [That has been mended](../availability/large-tail-slows-failover.md).

**Test.** `a_follower_that_goes_back_for_a_moment_as_its_leader_dies_loses_nothing`. The model has `a_follower_that_is_resumed_unnoticed` and `no_candidate_wins_by_an_acknowledgement_that_was_forgotten_unnoticed`.
All catch the flaw `SkipCanvass`. The model's checks of progress have a new ailment, a voter that never agrees.

The canvass also saves the scenario that used to catch `TrustResumedRun`. That flaw is now caught by `a_voter_that_is_resumed_with_its_memory_loses_nothing_though_the_holders_are_late`.
The flaw `TrustOldEchoes` switches the canvass off, since that stops most deposed leaders before they can serve a stale read. It is then caught in 2 seeds of 3,400, and both pass if only its echoes are mended.
