# Quorums that share two voters

**What holds now.** An election, a round or a commit needs any F+2 voters, or all of a bare majority that the term's election has named. One voter at a time may then go back with its memory, unnoticed.
[The last section](../../docs/design/elections.md#a-quorum) has the steps and the proof, and [the guarantees](../../docs/guarantees.md#a-voter-that-goes-back-with-its-memory) say what is left.

## The problem

Two majorities may share only [a voter that has gone back](../bugs/data-loss/brief-resumption-forks.md). A bare majority cannot tell F dead voters from F late ones that hold what its member has forgotten, so every fix waits for voters that fall silent.
Three limits pull against each other. A sound voter may be 5 s late. Twelve failovers and a restart must fit into 20 s, and [did not](../bugs/availability/paused-leaders-after-a-restart.md).
And no write of a live stream may wait 2 s when one server fails, though on a set of three that already leaves a bare majority.

## The options

| option | what is wrong with it |
|---|---|
| Any F+2, or F+1 that a record in the log has named, after a wait of 5 s. This was the plan. | Every failure on a set of three stalls it for 5 s. A resumed leader still has the earlier record, so followers would have to consent in every answer. Rejected by reading. |
| The same with a wait under 1 s. | A voter that is 1 s late counts as faulty. That only moves the bug. |
| Wide elections alone, and commits by any majority. | A bare election must then wait the full 5 s every time, since any F may hold a write. |
| Quorums of 19 of 25, which cover twelve at once. | Each failover from the seventh on must wait. Even at 0.8 s each, the sum is 23 s. |
| **A term keeps one quorum. A bare majority gives 0.8 s of notice, and only a voter that may have been left out waits 5 s.** | A failure that leaves a bare majority costs an election, and so does the return. |

The last rests on one observation. For two bare majorities to share one voter, the second must consist of those whom the first left out. They can know that, by a warning or by their own clocks, so the long wait falls only on the *second* of two opposite failures.
Making the quorum part of the election needs no record and no stored format, and Raft's terms fence the former quorum.

A port that refuses connections proves a fault, so a killed process is not waited for at all. Nor is a voter that has already been silent for 5 s.

## What it costs

These are median times until the next delete, in the simulator, on idle servers. The set of 25 is one seed. The figures from before are those of [the canvass](../bugs/data-loss/briefly-resumed-follower.md), on 25.

| | before | of 3 | of 5 | of 25 |
|---|---|---|---|---|
| the leader is killed | 150 ms | 67 ms | 59 ms | 59 ms |
| the leader is frozen | 1.0 s | 1.47 s | 635 ms | 657 ms |
| a follower is killed | no wait | 66 ms | 4 ms | 3 ms |
| a follower is frozen | no wait | 1.12 s | 5 ms | 5 ms |
| F are killed, with the leader | not measured | 67 ms | 69 ms | 62 ms |
| F are frozen, with the leader | not measured | 1.47 s | 1.44 s | not measured |
| F followers are frozen | 26 ms | 1.12 s | 1.12 s | not measured |

So failovers are quicker, except where a silent failure leaves a bare majority. A frozen leader of three costs the election timeout and then the notice. To overlap the two, voters would have to warn as soon as a peer falls silent. That has not been built.

The worst case is 5 s. It takes a member of a named quorum that falls silent while those who were left out are back, and before the leader has stood again for a wide quorum. That comes 0.12 s after they have caught up, or later if they keep falling behind.

While no server fails, a round on 25 still asks 14 followers, of which one is now spare and not two. A set of three goes at the pace of its farther follower. An echo is two numbers longer.

## What the model and the simulator found

- **The round before each append is still needed.** We had hoped to delete it. Without it, a resumed leader puts a second entry at one term and index on a minority. That commits nothing, but Raft takes the two for the same, and the next leader spreads either. The model finds this on three servers (`append_unconfirmed`).
- **A stale read, with no second entry.** By reading: the later self commits an entry that was appended before the snapshot, and answers. The resumed self confirms a round, and serves its old commit index. No mark differs.
  Waiting for the whole log would stop reads when a majority's disks hang. So an echo says what its follower has, and a read waits only for entries that a quorum may have (`trust_own_commits`).
- **That rule stopped reads on full disks,** in one seed of 40. F followers had an entry on disk, and the leader could not write it, though a later self might have. A leader now takes a round before it counts its own disk.
  Named quorums were spared that round at first, which [left a fork](../bugs/data-loss/resumed-leader-finishes-a-write.md).
- **A flapping voter blocked every naming.** It came back every 3.5 s, and its candidacy ended a wait that needed 5. Members of a quorum that is being named now ignore other candidates.
- **A swap of incarnations stalled a set of three for good.** The outgoing half could not be wide, and a named quorum that included the swapped server waited for its dead incarnation. Either now stands for it, and each half still needs its majority.
- **A superseded voter retired with no leader to admit it,** and so cost a second inquiry of 10 s. A leader whose disk hangs used to stay, and now cannot renew its term. A voter now retires only when a majority of others have a leader.
- **Counting only disks was a mistake.** Our first version needed F+2 durable copies. With syncs of 400 to 600 ms on all three servers, one lagged by a sync, the leader stood again, and the election outlasted its timeout. The extra voter now needs only its memory.
- **A full voter spent its ballast** on the election that left it out. It is no longer asked for its vote.

The search lets the messages of sound servers be lost throughout a notice, and assumes that those who are left out then know it. Random runs of the real `Attendance` check that assumption, and random runs of the real `Confirmation` check the reads.
Only the timed runs have entries that are only in memory. Joint membership is in its random runs, and a test enumerates the intersections for 3, 5 and 7 servers.

## What went, and what stays

The canvass's waits of 0.6 and 0.2 s are gone. A wide election waits 60 ms for voters that it does not need, which still covers several that go back at once if the holders are prompt.
The rules for [breaks in contact](../bugs/data-loss/resumed-server-trusted.md) stay, since they cover up to F at once and cost nothing while no server fails. They no longer [wait for the absent](../bugs/data-loss/short-freeze-is-a-long-outage.md).

The 10 s for a voter that pings during an inquiry stay too. `core/src/recovery/timers.rs` adds that, twelve failovers and a naming up to 19.44 s, and the build fails if the sum passes 20.
That is one schedule, and no bound on all: it has no room for a last naming that must wait the full 5 s.

## On real servers

Sets of 1, 3 and 5 took writes throughout, on a busy machine, and every acknowledged one was read back. These are the longest waits until each sound server had taken a write and served it.

| fault, on F servers | wait |
|---|---|
| frozen or killed, and then F others, up to 1 s after those are back | 5.7 s |
| dead or frozen, while one or all of the rest restart, or all are upgraded from `16c6663` | 6.7 s |
| wiped and rejoining, or full disks, or slow or hung syncs that move between servers | 1.0 s |
| hung syncs, while the rest restart | 11.5 s |

Slow disks on *all* servers [did not hold](../bugs/data-loss/slow-disks-elect-nobody.md).

The steps of this mechanism are in [the design](../../docs/design/elections.md#a-quorum).
