# The simulator

**What holds now.** The real server code runs in one seeded event loop of our own, with simulated disks, network and clock. It
checks every answer against a model, and checks on the disks that every pack would survive the failures that are still allowed. It
now runs [the real index](index.md#inside-the-simulator), and has [a stricter fault budget](aimed-faults.md). The sweeps below are
of the commits that they name. [The simulator](../../crates/sim/README.md) is the guide.

**Problem.** The dangerous faults are rare orders of events, such as a prune that races a lost disk. Real processes meet few
of them, and cannot repeat one. [Its README](../../crates/sim/README.md) says what the simulator does. This is why, and what came of it.

## Choices

**An executor of our own, not `turmoil`.** The server already takes everything from four small traits,
so the executor is 300 lines. It gives what we most wanted to vary: a seeded choice among ready tasks,
pauses, and crashes between two disk operations. `turmoil` replays exactly only with an unstable Tokio
flag. We did not build both, so there are no figures to compare.

**The index keeps its checkpoint on the simulated disk.** The first plan was an index with faults of
its own. As a file it is wiped, rolled back, filled and rotted with everything else, in step, by no
further code.

**The order is read from the servers' indexes.** Clients cannot gather it, since lines are trimmed and
cut-off servers answer nobody. It is treated as a claim: a model that shares no code with the state
machine must explain every answer by it, and `porcupine-rs` checks each key again.

**Durability is audited, not inferred from reads.** A pack that is one failure short of safe reads
perfectly well, and repair soon hides it. So the audit opens what is durable and plays the adversary
itself. It is what catches six of the nine planted flaws.

**One round of faults to a seed.** Nobody can tell when the last rot has been found, so a server with
rot counts as failed to the end. Many short runs make that cheap.

**Faults are counted from the simulator's own record.** Twice the budget had excused a real loss, because it asked what a server could
have noticed or heard. [It now counts](aimed-faults.md) the fewest servers that explain what was done.

## 100,000 seeds

Seeds 0 to 99,999 at commit `e22d970`: none failed. They simulated 590 hours in 6,280 CPU-seconds, or
63 ms a seed, which took 9.4 minutes on 16 threads of a busy machine. On 32
idle cores that projects to a little over 3 minutes. 55,078 seeds had 3 servers, 39,923 had 5, 3,007
had 7, 1,005 had 25 and 987 had one.

| injected | times | reached | times |
|---|--:|---|--:|
| killed processes | 244,386 | writes acknowledged | 8,358,621 |
| power cuts of one server | 244,243 | reads answered | 6,017,949 |
| power cuts of all | 68,899 | refusals | 5,043,595 |
| crashes between two disk operations | 209,488 | requests left in doubt | 4,018,259 |
| pauses | 256,458 | audits | 6,213,601 |
| partitions | 369,865 | packs decoded from the worst survivors | 9,418,514 |
| frames lost, held up or repeated | 2,943,698 | elections won | 422,836 |
| clock jumps | 90,000 | snapshots installed | 203,499 |
| slow disks | 175,713 | changes of membership proposed | 550,527 |
| full disks | 177,648 | damaged shares found | 47,988 |
| syncs set to fail | 69,264 | stops for a damaged or old disk | 51,001 |
| wiped disks | 207,461 | stops for a failing or full disk | 69,082 |
| disks rolled back | 36,129 | endings with F servers out of action | 60,239 |
| flipped bits and lost files | 177,988 | endings with more than F disks lost | 3,188 |

Before that run the simulator found five [bugs](../bugs/earlier.md): a deadlock, a panic, a stall of one second,
and two wrong explanations. None lost data or gave a wrong answer.

## How hard the flaws are to find

Three servers, the same commit, counting only the failure that the flaw threatens:

| flaw | seeds that catch it |
|---|--:|
| `SkipReadIndex` | 128 of 200 |
| `CommitOnMajority` | 112 of 200 |
| `RejoinOnOthersWord` | 49 of 200 |
| `AnnounceBeforeSync` | 40 of 200 |
| `DropUnfenced` | 39 of 200 |
| `ApplyTwice` | 16 of 200 (45 more fail otherwise) |
| `VoteAsFormerSelf` | 4 of 200 (143 more fail otherwise) |
| `RejoinWithOneFragment` | 6 of 1,000 |
| `CountLostDisk` | 9 of 5,000 |

The last needs a covered pack to wait for its record while a server is wiped and recovers. So the few hundred
seeds of the test command could miss a real bug of that kind: run 100,000 after changing a rule.

## What we got wrong

- Demanding progress only after everything had healed. The read that waited for an absent server
  passed 33,000 such seeds, and showed only once F servers stayed away.
- Demanding it only of servers whose peers were cleanly out of action, and allowing a minute. A peer that keeps restarting, or answers
  seconds late, is harder to ignore than a dead one. With such peers and a limit of 20 s, 22 of 500 seeds had no leader at `80c4248`.
- Leaving unanswered writes open for ever in `porcupine-rs`. One seed in 5,000 was still undecided
  after two minutes. Such a write must now take effect before any client is shown a later position,
  which admits fewer histories.
- Telling `porcupine-rs` the order of plain puts alone. Seed 70,084,537 at `8d67729` was undecided after a
  minute, though the exact check had passed it. Some 25 deletes of one key overlapped and took effect
  together, while reads still saw the value. Deletes commute, so each wrong turn was undone only after
  every subset of them had been tried. Now all writes of a key must keep the order of their positions.
  That admits fewer histories again, the limit is the same, and the same run passes in 38 ms. Test:
  `a_history_with_many_overlapping_deletes_is_decided`.
- Measuring disk use on the durable copy. Removed files need not be synced, so it showed surplus
  that was already gone.
- A client that kept every piece of a download. Pieces count against the server's memory for reads,
  so it starved itself.

## Again, after compaction and the fast paths

Seeds 1,000,000 to 1,099,999 passed at `77ceacb`: 613 simulated hours, with 13.7 million writes, 570,000
values moved by compaction, 241,000 kills, 310,000 power cuts, 372,000 partitions, 257,000 pauses, 207,000
wiped and 36,000 rolled-back disks, and 137,000 flipped bits. 991 of them had 25 servers. A server can be
strained only in a set of nine or more, so 3,000 further seeds ran with `--servers 9`, and passed.

## Stops, successors and deletes in bulk

Graceful stops, machines with a higher tenure, `execute_all` and the conditions `Differs` and `Resembles`
were at first tested only outside the simulator. With them in it, seeds 5,000,000 to 5,011,999 passed, at
133 ms of CPU a seed on a busy machine, and found nothing. To see that the new checks can fail we made
each of the two conditions always true, and had a successor keep its tenure to itself. Seeds 0, 2 and 4
caught those. A successor keeps the old address, and the old machine never wakes: shutting it out is
the business of TLS, which is not simulated.

## Two false alarms of lost data

A sweep of 100,000 seeds at `8d67729` said twice that a pack would not survive (70057902 and 70098832). In both the
pack had rightly died: it held a part that had been sent again. One server applied both copies in one round, and so
never showed the first. Another, a moment behind, showed it afterwards. The oracle took any place that it had not
seen before for the newest, and sent the audit to the dead pack.

The same mistake could have sent the audit to an old place that was still alive, and hidden a real loss. So the
oracle no longer guesses: it learns places only from a round that gets further in the log than any before. Over the
same 2,000 seeds it sees 11,347 moves where it saw 11,340, and the planted flaws are caught as before.

A second look at that change found three flaws in it. A round that ended in a stop was no longer compared with the
order. Rows written before a snapshot, in a round that went on past the frontier, would have been taken for the
newest. And an empty part now counted as an upload to abort, which changed the course of 2 seeds in 500. With those
mended, seeds 0 to 499 have the fingerprints that they had at `8d67729`. A temporary check compared the place of every
live value with the furthest server's index after 83,944 rounds of those seeds, and found no difference. Three
mistakes made by hand were each caught within the first 40 seeds: a move that frees the old place without recording
the new, a sweep that frees the parts it should keep, and a part sent again that frees both copies.

## A second reading of the second checker

`af20b0c` tells `porcupine-rs` the order of all writes of a key. It is at least as strict as before: the operations,
their times, the conditions and the time limit are the same, and the order of all writes implies that of the plain puts.

If the exact check is right, this one can reject nothing more, and that was so before too. It guards against mistakes in
the exact check, since it places reads and refusals in real time by a search of its own. It does share `holds` and the
effects, so it is no second opinion on what a condition means or on which request wrote a position. To see it work, we
had the exact check ignore real time for reads, in a copy of `86df860`. With `SkipReadIndex` planted, `porcupine-rs` then
rejected 141 of seeds 0 to 299. Without the flaw it passed all 300.

## The last sweep of 100,000

After those four seeds of the 100,000 from 70,000,000 had been dealt with, the 100,000 from 80,000,000 all passed at `86df860`.
So did the 100,002 from 90,000,000 at `60e3458`, after lending and the shelf had been added.

## After voting had changed

Since then the rules of voting and recovery have changed, and 100,000 seeds have not been run again. A sweep of 7,000 found three stalls, which were fixed.
A second, of 12,582 seeds from 1,000,000 upwards, found one stall, and no loss or wrong answer:

| build | seeds |
|---|--:|
| `a704e792` | 5,028 |
| three builds between that and `d1d4a182`, each with work in progress on the schedules below | 4,134 |
| `d1d4a182` | 710 |
| `6aab8cbd` | 1,506 |
| `dcdae208` | 1,204 |

6,340 chose their own shapes. One set had 3 servers in 1,800, 5 in 1,800, 9 in 360 and 25 in 72. 1,020 ran with `--drives`, 510 with `--fill`, and 680 with
`--defer-frees --spoil-tables`. Each of the four new schedules also passed 200 seeds that all began with it.

That stall was seed 1903158 at `dcdae208`, and [is fixed](../bugs/availability/straggler-wait-outlasts-attempt.md). With only that fix, switched on for the final restart, the run is the same
until the first pack after the election is covered. The gateway that had stalled then takes its writes within 11 s of the restart.

A third sweep, of 7,884 seeds from 3,000,000 upwards, ran 5,516 at `7cc69b98` and 2,368 at `6c34f04f`, and found no loss or wrong answer. 3,720 chose their own shapes. One set had 3 servers in 1,400,
5 in 1,100, 9 in 200 and 25 in 44. 720 ran with `--drives`, 300 with `--fill`, and 400 with `--defer-frees --spoil-tables`. One stalled, because [its schedule left too little room](#a-wiped-voter-with-no-room-to-finish).

An older stall had been left untraced: seed 1 with `--drives`, at `a9eb62ac`. Two clients' uploads had each other refused in turn, which is [a bug that was fixed](../bugs/availability/bulk-uploads-refuse-each-other.md)
in `5e17623b`. With only that commit's changes to the server, the run is the same up to the first such refusal, and then passes.

## After the canvass

At `e24a6906`, which has the last change to a rule of safety, 50,500 seeds from 6,000,000 upwards all passed. That is half of the 100,000 that such a change calls for, and most were of the cheapest shapes.
5,500 chose their own. One set had 3 servers in 25,000, and 5 in 10,000. Sets of three ran with `--drives` in 5,000, `--fill` in 500, and `--defer-frees --spoil-tables` in 4,500.

The same mix passed 25,500 more seeds from 7,000,000 at `9a8b359a`, and 35,000 from 7,100,000 at `7aac3125`, which has the last change to the servers. Those builds add the drain's wait for uploads and the search after a recovery.
That makes 111,000 seeds since the canvass, but on three builds.

The same mix of 23,000 seeds at `b9c54ba2` had no loss and one stall. Seed 5009584, with `--servers 3 --defer-frees --spoil-tables`, never settled. A merge moved only the values that a wrong table listed, a search moved the rest into a small pack,
and that was merged again. Each round wrote another wrong table, since that option spoils them for ever. The servers were left as they are, because the cycle needs every new table to be wrong.

## With level 12

At `1e0637e4`, 8,250 new seeds from 41,000,000 upwards found no loss or wrong answer. That is far short of the 100,000 that its changes to voting and recovery call for.
2,250 chose their own shapes, 250 of them with `--drives`. One set had 3 servers in 4,500, of which 1,250 had drives, and 5 in 1,500, of which 250 did.

Seed 41004842, with `--servers 5 --sets 1 --drives`, did not settle, because a full voter waited for room for a snapshot. That is the symptom of [a known issue](../bugs/wrong-answers/no-room-for-a-second-index.md), and was [traced later](../bugs/wrong-answers/no-room-for-a-second-index.md#a-voter-that-has-room-to-copy-a-snapshot-but-not-to-install-it).

228 of the 332 tests of scenarios ran with `SCENARIO_SEEDS=41000..41040`. Apart from the expected failures, one run failed, and was not traced:
`3:41033` of `a_voter_with_no_room_for_a_snapshot_catches_up_once_deletes_have_shrunk_the_index`.

## A wiped voter with no room to finish

In seed 3501401 with `--fill` at `6c34f04f`, a voter was wiped while the voters were full. It installed a snapshot, repaired all but one share of 50 bytes, and stayed `recovering`.
Each disk had 1,227,663 bytes, so the reserve was 153,457. Repair stops at 5/8 of that, 95,910 bytes.

| bytes | the snapshot's source | the wiped voter |
|---|--:|--:|
| the index's tables of rows | 409,065 | 409,584 |
| the inventory of those tables | 39,233 | 79,820 |
| shares, log and the rest | 670,978 | 657,347 |
| free | 108,387 | 80,912 |

The inventories explain it. A server rewrites its inventory only if that takes at most an eighth of the free space, so the others had kept theirs from when the index was smaller.
A snapshot brings none, and the receiver wrote a whole one before its shares had come. It then obeyed the reserve, and `status` showed it as full.

So the schedule was wrong to assume that a wiped voter needs no more room than the others. [The runbook](../../docs/runbooks/room.md#the-voters-are-full) allows for indexes that differ by an eighth, and these differed by 9%.
Only the simulator's sizes make an inventory so large: its tables hold a few keys of 300 bytes, and the inventory repeats two of each. By default there is none below 512 tables, and it takes about 250 bytes for each.

The schedule still waits its minute. If the disk then shows that repair has no room, and the voter's inventory is larger than every other's, the disk grows by just that difference. The voter must
recover with that, and the room is taken back before the deletes. Any other lack of room still fails. With only this change the seed is lent 40,587 bytes, and passes. With a quarter of that it still fails.

## A voter that filled long before the others

In seed 4013699 with `--servers 3 --fill` at `99182ef0`, the schedule waited in vain for a voter to say that it had no room for a snapshot. The voter said that it had none for its Raft log, which was true: 180 bytes were free.
It alone had no drive, so it began with 708,294 bytes on its disk, and the others with 8,731. When it filled, each of them still had about 700,000 free. [The runbook](../../docs/runbooks/room.md#the-voters-are-full) says that such a voter goes on filling, and then waits.
Letting a large flush wait for compaction (`0723f3fb`) changes nothing about that.

So the check was wrong. The leader had dropped entries that the voter's disk lacked, but it sent a snapshot only once there were writes again. The check now also accepts a wait for the Raft log, if the disk shows under 16 KiB free.
With only that change the seed passes: at the first deletes the voter asks for room for a snapshot, and it recovers with just that.

Of 1,000 further seeds with those options, at `434836b1`, two failed. Seed 5100680 was [a bug](../bugs/availability/follower-refuses-for-kept-tail.md). In seed 5100379 a voter began with 1.9 MB less room than the others, and again rightly waited for its log.
It went on doing so through the deletes, since its answers wait behind that write and so it is offered no snapshot. The schedule grows a disk only by a figure, which a wait for the log does not give, so it still fails such a seed.
When the disk was grown by 128 KiB at a time, the voter's checkpoint and then its write went through, and it waited with the next. That run was too slow to finish, so the schedule has not been changed for it.

## Tests that rested on luck

Any change to the servers changes what every seed does. So a test that needs a rare event among its seeds fails now and then, for whoever happens to make a change.

**Planted flaws.** These are the seeds of three servers that caught each of the rarest, at `a704e792` and with a schedule that every run begins with. The tests now ask for those schedules, of which the first four are new.

| flaw | at random | schedule | with it |
|---|--:|---|--:|
| `RejoinWithOneFragment` | one of thousands | `StuckRepairs` | 10 of 12 |
| `CountLostDisk`, `SkipRetraction` | 0 of 400 each | `StalledUpload` | 10 of 14, 10 of 11 |
| `TrustBlocksOfRanges` | 0 of 400 | `MiscodedRange` | 10 of 15 |
| `DropUnheardOf` | 1 of 400 | `UnheardOfSession` | 1 of 30 |
| `TrustCache` | 0 of 400 | `FailedSyncs` | 3 of 60 |
| `TrustOldShares` | 1 of 400 | `StaleSubscribers` | 3 of 60 |
| `TrustCopiedLog` | 10 of 374 | `CopiedLogs` | 10 of 12 |
| `IgnoreFullerLog` | 10 of 263 | `ForgetfulMajority` | 2 of 40 |

`TrustOldEchoes` (1 of 251), `ForgetOpenBatches` (3 of 400; its test now has drives in every run) and `FollowPartOfTable` (4 of 400) are the rarest without a schedule. Each has 20,000 seeds to show in.
After [the quorums changed](quorums.md), 900 processor seconds of seeds did not find `TrustOldEchoes`, so it now has a scenario.
`LateRecords` was meant for the two flaws of retraction, and with one set of three it catches neither in 60 seeds.

**The list of faults that 500 seeds must reach** had three that happened only two or three times, so that about one change in five would have missed one. The test now goes on to
further seeds while any is missing, up to 5,000, and those must pass too.

**The scenario of a forgotten vote** failed to set itself up in about one run of 300, and plays ten. The restarted voter could be drawn into an inquiry that ended the old leader's term, or an election of two rounds
could keep that leader paused for long enough to count as a break. Each step now waits for what the next needs, and pings are rarer. It then passed 1,200 seeds, and still fails with `CountForgottenVote`.

**The slow download from a drained set** could overwrite its own value. The client that wrote it sometimes stalls, and once did so for longer than it waits. It sent the put again, and the first one ended in the middle of the download.
A drain moves no dead value, so the download was rightly cut short. That client now never stalls. The trace also showed that such a download [waited for the departed set](../bugs/availability/download-waits-for-drained-set.md) at each of its remaining packs.

**Replay is exact under load.** Sixty seeds gave the same fingerprints and counts in three processes, on one thread, on four, and on two that shared a core, while the machine's load was over 250.
