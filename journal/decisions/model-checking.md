# Model checking restarts and elections

**What holds now.** The model in `crates/core/tests/model` runs the real state machines of [recovery](recovering-before-voting.md)
under the checker `stateright`. Within the bounds below it finds no loss and no stall. It finds both bugs of the old rule, and
eight planted flaws. It is exhaustive within each scenario's bounds, and is no proof beyond them.

## The problem

Two rounds of reasoning and of random simulation had each left a hole in the election after a restart. The holes need a particular order of some ten events, and
the simulator had excused one of them by the server's own rule. So we wanted every order tried, by a judge that keeps its own record of the faults.

## The model

`Recovery`, `Tally`, `Tail`, `Startup` and `Membership` are the real ones. Raft is a small model, wired to them as the driver wires the library.

- **The search** takes one action of a server, and tries every fate of each message that follows from it: delivered, lost, or late. Pauses, partitions and one-way links are
  all such runs. It adds crashes, roll-backs to any earlier state of a disk, with or without the server's memory, and files that go out of sight, for a while or for good. It has no clock, and
  lets a server stand at any moment. A deadline may pass at any time too, unless a disk is old. Then a sound server's passes only after it has exchanged messages with the other sound ones.
  Some searches have a follower that is resumed [unnoticed](../bugs/data-loss/briefly-resumed-follower.md). It counts as faulty throughout, and a sound server's canvass ends only after it has reached the other sound ones. In the rest a canvass reaches nobody.
- **Safety** is checked in every state: one leader in a term, no committed entry lost or changed, no stale read, and no directory replaced in haste.
- **Progress** is checked by a timed run from every state of some scenarios, with pings, pre-votes and the real deadline. A write must commit within 20 s for each choice of F servers and each of eleven
  ailments. These include a hung disk, a start that never ends, crash loops, one-way and flapping links, and being too sick to hand over a log or to stand. If nothing ails them, every disk must be repaired.
  This tries one fair schedule for each ailment, and not all of them.
- **Faults that move** while a disk stays old are beyond the search, since safety then rests on the pings and timers. Timed runs on five servers try 300 regular schedules and 2,000 random ones.

We did not try a state for every set of messages in flight. By a rough count, three voters with three inquiries each have 10^9 states before Raft is added. So a step includes its messages, and only a few are ever late.
Even so, one more term multiplies the states of plain Raft by 23 (2,364 to 54,074, with one write and no restart). Each scenario therefore spends its states on a few kinds of fault.

The model leaves out snapshots, full disks, the hash of the history, the hand-over of the lead and the detour through a follower. Every write to a disk is durable at once, so
a leader never loses an entry that it has already sent, except by a roll-back. The files of a directory go out of sight together, and for 1 s instead of 5 before it is given up. The simulator has the real thing in each case.

## Results

Every scenario begins in term 1 with a leader, and may lose any message. Unless a row says otherwise, it has three servers, and one inquiry is open at a time. `scenarios.rs` has the exact bounds.
The times are from a machine of 32 cores with a load average of 60 to 100. Those of the first table are for four threads. It runs under `cargo test`, in 58 s on eight threads.

| scenario | last term | checks | states | time |
|---|---|---|---|---|
| a roll-back and a write | 2 | safety | 221,064 | 2 s |
| a roll-back of a follower | 3 | safety | 1,723,287 | 14 s |
| a roll-back and a late message | 2 | safety | 486,160 | 5 s |
| a deposed leader, and a follower that forgets its successor | 3 | safety | 4,249 | 0.1 s |
| all restart, and a follower forgets a write | 3 | safety | 456,593 | 4 s |
| all restart, and the leader forgets a write | 3 | safety | 726,452 | 6 s |
| the leader loses its disk, and may find it | 2 | safety | 307,206 | 4 s |
| a disk turns up after it has been replaced | 1 | safety | 43,547 | 0.5 s |
| a crash | 2 | all ailments | 16,682 | 9 s |
| a roll-back | 2 | all ailments | 14,427 | 2 s |
| three crashes and two writes | 1 | all ailments | 12,901 | 17 s |
| a hidden directory | 1 | all ailments | 3,334 | 1 s |
| a crash and a write, with partial appends | 2 | one server down | 381,536 | 25 s |
| a crash that loses a fetched tail | 2 | one server down | 26 | |
| five servers, from a vote that is forgotten | 2 | safety | 153,874 | 1 s |
| five servers, from an acknowledgement that is forgotten | 3 | safety | 1,119 | |

The larger searches ran on ten threads. [Most need](../bugs/wrong-answers/tests-that-forgave.md#a-second-reading) the feature `large-models`.

| scenario | last term | checks | states | time |
|---|---|---|---|---|
| two roll-backs and a write | 2 | safety | 1,775,327 | 7 s |
| a follower's roll-back, a write and a late message | 2 | safety | 6,002,345 | 24 s |
| a follower's roll-back and a write, with one candidate | 3 | safety | 1,627,908 | 8 s |
| a forgotten write, with two inquiries at once and one candidate | 3 | safety | 2,799,806 | 18 s |
| a forgotten write, with deferred answers, lasting inquiries and one candidate | 2 | safety | 8,755,447 | 42 s |
| a crash, with lasting inquiries | 2 | all ailments | 98,522 | 9 s |
| two hidden directories | 1 | one server down | 809,622 | 17 s |
| five servers, a roll-back and a write, with one candidate and no inquiry | 2 | safety | 3,549,776 | 22 s |
| five servers and five crashes | 1 | all ailments | 6,990 | 60 s |
| random runs of up to 120 steps, with every kind of fault at once | 7 | safety | 6 million steps | 41 s |
| the same on five servers | 7 | safety | 2 million steps | 32 s |

A roll-back of either server with a write and three terms is out of reach: we stopped the follower's half of it after 200 s on seven threads. On five servers, only searches that begin close to the trouble, or that have no inquiry, come to an end.

## The old rule

Commit `cafc43c` ("Show that the old rule passes in the model without the two faults that break it") has the state machines of `80c4248` behind the same harness, changed only in their imports.
They were added just before it, and removed afterwards. At that commit, run `cargo test -p shardwright-core --test model old_rule -- --nocapture`. Witnesses are left out, since a crash could always erase what they had seen.

1. **One faulty server forks the history.** Server 0 commits a write with server 1 while 2 is away. All restart, and 1 has lost the write. It hears only 2, and gives up on 0 after 5 s. Server 2 hears 0, and so passes its start-up check. Then 1
   stands, 2 votes for it, and it leads without the write. That is four steps after the restart. Left to itself, the search finds the same mistake in seven steps from the start: 1 votes for 0, forgets it, gives up on 0, and wins the same term with 2.
2. **A sick minority keeps a sound majority leaderless.** Server 0 takes a write that nobody else gets, and then 0 and 1 restart. From then on 0 answers, but is too sick to stand. It refuses every pre-vote, because its log is longer,
   and each refusal starts the wait for it again. Servers 1 and 2 are sound, and have no leader after 20 s. That is three steps.

The old rule passes the same restarts if the disks are current and the third server is simply down, so these failures are not the harness's.

## What it found in the new design

Its author first read the design, and found [four mistakes](recovering-before-voting.md#wrong-guesses) that way. The model shows the three of them that three servers can have. It then showed four more. The last two of these were first suspected by reasoning.

| counterexample | mend |
|---|---|
| A voter that hears only one peer restarts every 300 ms, in step with the elections, and spoils each with its inquiry. | The voter that is asked puts off leaving its term. |
| A disk is found after its rejoin record has committed. One peer's disk hangs, but it still pings that it has its seat. So the found disk retires, cannot be admitted, starts again, and retires before it has voted, for ever. | A voter that has retired in vain runs for 25 s before it tries again. |
| Five servers, one with an old disk. Two others are cut off in turn, each for a whole deadline, and both report that there is nothing to learn. A write is lost. | Inquiries stay open after their deadline. |
| The same loss despite that mend, in 9 of 300 schedules. The second fault moves to the leader for 0.4 s every few seconds. A voter that is cut off adds up the moments of these failovers to a deadline, and drops its inquiry when it next hears a leader. | The deadline begins again whenever a majority has a leader. |

## What each mechanism is for

`scripts/test flaws` sees the model find `SkipRecovery`, `InquireAlone`, `IgnoreFullerLog`, `RejoinInHaste`, `VoteAsFormerSelf` and `DeposeFoundDisk` on three servers, and `InquireWithoutFence` and `CountForgottenVote` on five. It finds `SkipCanvass` on both.
We also removed other mechanisms by hand, one at a time. That was before an interrupted inquiry had priority over Raft.

| without | what the model finds |
|---|---|
| the leader's round of confirmation for a restarted voter | two leaders in a term |
| the rule that a voter does not stand while it holds a tail | a lost write |
| the heartbeat's check of the commit index | a lost write |
| the need for a leaderless majority before an inquiry's time runs | a lost write, when faults move |
| appending a fetched tail, or telling a candidate of it | a stall |
| the deferral of an answer | a stall |
| the leader's forgetting of what a follower had acknowledged | an old disk that is never repaired |
| the memory of the term entered for each run (`fences`) | nothing, now that answers are deferred |
| asking on after the deadline, and offering the tail to those behind | nothing, now that the deadline begins again (300 schedules and 12,000 random ones) |
| twice the deadline for a voter that pings | nothing, since a slow voter is faulty in the model |
| the candidate's log end in the second round; the vote recorded on a leader's word; asking again in a later term | nothing. By reasoning, the last two matter on five servers, beyond these bounds. |

The check of progress has no faulty server that wins elections and dies before it commits. `sick_leaders.rs` has one, beside a second faulty server, and showed [two](../bugs/data-loss/abstaining-blocks-elections.md)
[bugs](../bugs/data-loss/brief-leader-doubles-the-wait.md).

## Two later changes of timing

- **[An overdue naming](../bugs/data-loss/paused-member-prolongs-naming.md).** The search did not allow this: a sound member's canvass always reached every sound voter before it ended. The step `EndOverdueCanvass` now ends one that its fellow members have ignored, at any moment.
  All searches in `unnoticed.rs` hold with it; the largest has 235,352 states. Progress beside a slow clock is still checked only by the simulator.
- **[The shorter wait of new voters](moving-the-voters.md#wrong-guesses).** The search already allows it. A deadline there has no length: it may pass as soon as the sound voters have answered.
  The wait is shortened only for a voter that is `Deaf`, and `a_voter_that_is_late_by_less_than_the_silence_limit_is_never_deaf` shows that a sound one is not.
  `new_voters_go_on_sooner_without_a_loading_holder_and_still_keep_its_write` plays it beyond the fault bound.

The new step shifted the random runs, and one found two leaders in a term without using it. The fault was the model's. It numbered a server's runs in order, so one that was resumed and then restarted had the run of its lost future again,
and recovered by findings meant for that. Real runs are 64 random bits. The model now repeats none.
A second run then called it two leaders when a server that was resumed from before a restart won its term again. The model has always allowed that within one run, as long as no entry is lost, and now does across a restart too.
Real peers would notice the change of run. Two different servers that win one term are still reported, as is a run that starts after the resumption. A resumed leader's writes differ from its later self's, so a fork still shows.

## Wrong guesses

- **That the check of progress could be careless about time.** Its new leader first sent its entries only at the next tick, and so lost a race with a crash loop that the real one does not have.
- **That the first grid of moving faults could fail.** It passed, because a laggard always came back during an election and so learned the tail. Only printing each server's state showed how near it had come. With a pause for the election, it lost the write.
- **That a server which is starting is not faulty.** A random run lost a write with one old disk and one server still waiting for its directory. That is two faults, and the model had counted one.
