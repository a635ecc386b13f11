# Quorums of 19 of 25, built and not kept

**What holds now.** A wide quorum is still any F+2, and [voters that are resumed together](../bugs/data-loss/voters-resumed-together.md) can still lose a write.
[The patch](../patches/wider-quorums.patch) closes that loss in the model checker, but breaks promise 4 in the model and in the simulator.

## What was built

Say that a commit may do without m voters that have not been told so, and that an election goes on while s are silent and not yet absent. F of the rest may have gone back.
A sound holder of each write is then heard only if m + s ≤ F. Today m is F−1, so s could be 1, and elections do not keep to that. The patch splits F evenly.

1. A wide quorum is all but F/2: 19 of 25, and as before 4 of 5 and 3 of 3. Commits, rounds and polls all use it.
2. Notice is enough for a naming only while at most half of F are silent, rounded up. Otherwise it waits until enough of them are absent, or for the silence limit. A voter that agrees while it recovers counts as silent.
3. A voter that may have been left out waits in a wide canvass too.

The plan was that only the first naming waits. But a voter cannot know that no wide term has been won since, for it may be one of the six that such a term does without. So rule 2 holds at every naming.
The plan also lacked rule 3. The model shows the need: two of a named three go back, and make a wide quorum with the two whom it left out. Today's code loses that write too.

## It is safe, as far as it was searched

| five voters, of which the leader and a follower go back | today | with the patch |
|---|---|---|
| after a wide commit, with the election scripted | loses the write | holds, in all 46 states |
| the same, in random runs with any election | loses it | holds, in 300,000 states |
| after a named commit | loses it | holds, in all 464 states |

The other searches of `unnoticed.rs` hold as before; the medium and large ones were not run. The first search failed at first, because the model let seven notices add up to a deadline in which no sound voter was reached.

## The counterexample

Six faulty voters freeze along with the leader, and wake after 4.5 s. With seven silent, the election must wait for them. Then all answer, a faulty voter wins, and it freezes with the same six. Six leaders and those six are twelve faults.

These are the seconds until a commit, in the timed runs of `frozen_leaders.rs`. The last column is an unsafe variant, in which notice takes one tick and nobody is ever wary. It shows what remains if notices were overlapped with elections, and if namings left no sound voter out.

| schedule, on 25 | today | the patch | with only the wait of rule 2 |
|---|---|---|---|
| twelve leaders freeze in turn | 8.1 | 27.4 | 10.6 |
| six, each with six that are back after 1.5 s | 5.5 | 29.9 | 10.2 |
| **six, each with six that are back after 4.5 s** | **5.5** | **30.2** | **28.2** |
| a restart beside a hung disk, and then eleven leaders | 18.9 | 34.8 | 20.4 |
| that restart, and then five, each with six that are back after 4.5 s | 15.7 | 35.6 | 34.1 |

We had expected the miss only after a restart, and by little. The third row needs no restart, and its wait is the very one that makes the design safe.
The simulator agrees: with the patch, `leaders_that_freeze_along_with_six_voters_that_come_back_end_in_time` takes no write for 20 s. Today it takes one after 1.2 to 4.4 s, in ten runs. The simulator's restart with eleven paused leaders passed with the patch, in its one seed.

## What it would cost

This is the simulator, on 25 idle servers, with a latency of up to 1 ms. Each figure is of two seeds, and requests are medians of 100.

| | today | the patch |
|---|---|---|
| a round | 1.27 to 1.28 ms | 1.44 to 1.46 ms |
| a follower's read | 1.62 to 1.68 ms | 1.70 ms |
| a delete | 4.7 to 4.8 ms | 5.8 ms |
| the leader and four more freeze | 0.12 s | 0.11 to 0.12 s |
| seven followers freeze | 6 ms | 4.9 to 5.0 s |
| the leader and six more freeze | 0.11 to 0.12 s | 4.8 s |
| the leader and eleven more freeze | 1.4 s | 4.9 to 5.0 s |

A round already asks every follower, so only a poll has more messages: it asks five more voters. A zone is eight or nine of 25, so each silent loss of one would stop live video for 5 s.

## Designs that were only thought through

| design | what is wrong with it |
|---|---|
| Keep F+2, and wait whenever two are silent. Rounds cost nothing more. | Six pairs that freeze in turn take 30 s. |
| The same, but a term counts only the voters that agreed to its election, so an earlier leader's silence is harmless. | Pairs still cost 5 s each. |
| Wait only once between two commits. | The loss remains, for a write in a term whose commits no sound elector has seen. |
| After one wait, allow only named quorums until clients have been served. A wide bid then needs every member of the last naming. | It defeats the counterexample. But each failover then needs a notice, and eleven after a restart take 26 s. With notices that overlap the election timeout, that is about 19.9 s. |

The last is what is left to try. It still pays all of the table above, and we have not proved that no design keeps promise 4.

## What the patch lacks

It does not wait for a level. A poll's followers say what they have on disk, and would have to say what they have in memory. Tests that assume F+2 were not rewritten, such as `no_write_is_lost_by_passing_over_a_voter`, whose write no longer commits.
