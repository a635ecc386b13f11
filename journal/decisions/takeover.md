# Replacing a slow leader

**What holds now.** From level 13, in sets of nine or more, followers replace a leader that has been silent for some 40 ms while requests wait. A leader whose ticks are far later than its followers' hands over to the promptest.

## The problem

- [A leader stepped aside](stepping-aside.md) only after its first stall, so that stall of 200 ms was in the tail. Through fronts, the worst p99 rose 1.4 to 4.2 times while three servers stalled.
- [On separate machines](../runs/one-set-through-failures.md) the lead stayed on a server that had lost half of its processor time. It was never 40 ms behind and three times the median, so it never counted as slow. But a write passes the leader three times.
- A leader that was cut off held every request for the election timeout of 600 ms.

## A stalled leader

An election is safe at any time, since no read rests on a lease. So the only questions are when one pays, and how to hold it without splitting the vote.

| option | verdict |
|---|---|
| A short election timeout, with heartbeats to match | Not built. An idle cluster would pay for it, and so would a busy one whose rounds are 20 ms apart. |
| Followers end their timeout early, and take turns as usual | Not built. Turns are 40 ms apart. A follower that is itself slow would drop its leader, and ping everybody about it. |
| A deputy that the leader names | Not built. Its log may be the shorter, and it may stall or die with the leader. |
| Reads that poll the followers alone | Not built. Under load there are always entries that the stalled leader may have committed, and a read must wait for those or look at their keys. Writes would gain nothing. |
| **Complaints to an arbiter, which appoints one candidate** | Chosen. It costs nothing until a request waits, and a false complaint changes no state. |

- **It takes F+2 complaints.** With fewer the election might have to name its quorum, which takes 0.8 s.
- **The leader may wake** and append, so that the candidate loses. The voters then complain of having no leader, in the same way. They do so only in the first half of the election timeout, so the ordinary election is never disturbed.
- **Each term doubles the patience for 3 s.** If every leader seems to stall, there is about one election in 3 s at worst.
- **A leader that sends many entries excuses itself** first. Its successor would have to send the same.

**A wrong turn.** At first a voter took an appointment only from the last arbiter that it had complained to. With one client, that voter is always an arbiter ahead of the rest. It was appointed time after time, and refused, in 5 of 7 seeds.

### The canvass's 60 ms

A wide election waited 60 ms for any silent voter, and the stalled leader is one. That covers several voters that go back in time together.
We first passed over the last three of 25. But the guarantees cover twelve such voters if the rest are prompt, and an entry may have only 14 holders. Passing over one loses nothing, unless an earlier quorum was named, which those whom it left out know, or [another holder has restarted](../bugs/data-loss/canvass-passes-over-the-only-holder.md).
So an election still takes the 60 ms if a second voter has stalled. The canvass also ends at the last answer now, and not at the next tick.

## A starved leader

| measure | verdict |
|---|---|
| The median round trip of pings, as for slow servers | It misses whatever takes under half of the time. |
| Their mean | Not built. Every other server's stalls are in it. |
| **How late the driver's ticks are** | Chosen. The monotonic clock runs on while a host takes the processor, and the tick waits in the same queue as messages do. It does not see a slow link, which still makes a server slow. |

[Batching](batching.md) measures lateness too, of plain timers. The two could be one measure.

Leading makes a busy machine late, so the lead could go round for ever. A leader therefore discounts what its lateness rose by in its first 2 s, and forgets that over some 20 s. It asks its followers for theirs only while its own is over 2 ms.

### The hand-over stays

A review would have removed it, as a third reason to change leaders for slowness, which gains only milliseconds. But those are the whole of a request.
In the simulator, 25 voters 1.9 ms apart took 2,000 deletes and 4,000 reads a second. All lost a tenth of their time in stalls of 5 to 25 ms, and three lost half. Cells are of two runs.

| median; p99, ms | a delete | a read |
|---|---|---|
| a sound leader, one run | 11.9; 46 | 6.0; 39 |
| a starved one, which stays | 18.5; 59 and 17.7; 52 | 12.5; 49 and 12.0; 43 |
| a starved one, which hands over once | 11.2; 41 and 12.2; 45 | 5.8; 33 and 6.7; 37 |

No other rule moved that leader, since it never stalls for long enough.

## Figures

25 servers, 2 ms apart, shared an idle machine of 32 processors. There was one run of `5e84dde6`, and two of a trial that still passed over the last three voters. **What was kept has not been timed.** It waits up to 60 ms longer if a second voter has stalled.
No request failed, and no answer was wrong.

| `benchmarks/slow-machines`, `live` at 200 MB/s through four fronts, 12 s | before | the trial |
|---|---|---|
| healthy: the worst class's p99; that of GETs, ms | 155; 40 | 86; 26 and 85; 24 |
| three servers stall, the leader once among them | 252; 123 | 135; 53 and 114; 41 |
| hosts take 60% from three servers, and 10% from the rest | 160; 71 | 147; 72 and 150; 71 |

So stalls raised the worst p99 1.6 and 1.3 times. The healthy run before was a noisy one; earlier runs had 80 to 187. No healthy run had an election.
The starved leader handed over in both runs, but it was starved for only 3 s, and needs about half of that to tell. So the last row shows no gain. `--spell 12 --leader-every 1` has yet to run.

| `benchmarks/failover`, `mix` at 4,000 writes a second; ms after the leader and four more fail | killed: before | the trial | frozen: before | the trial |
|---|---|---|---|---|
| a new leader has won | 99 | 47, 30 | 673 | 125, 212 |
| the first put that began afterwards is answered | 120 | 56, 43 | 685 | 178, 261 |
| the slowest put | 155 | 110, 94 | 875 | 482, 487 |
| the last put that is over twice the healthy p99 of 50 to 61 ends | 146 | 80, none | 1,404 | 1,320, 1,386 |
| the p99 of the 7.5 s around it | 114 | 83, 77 | 705 | 209, 455 |

The parts of the first row are by reading. A kill takes up to two ticks of 20 ms, five round trips and the syncs, and used to wait for one more tick in the canvass.
A freeze takes some 50 ms until the complaints, 30 more for each arbiter that is frozen too, and the canvass's 60.

**What stands in the way** after a freeze is no longer the leader. Puts stay slow for 1.3 s with either build, which is about when pings call the five down. Probably their covers wait for those holders. Neither run was at the peak.

## Attacks on real servers

Nine servers shared four processors of a busy machine, unless a row says otherwise. Each figure is of one run. Every answer was checked for staleness, order and its bytes, and none was wrong.

| elections | `5e84dde6` | with takeovers |
|---|---|---|
| nearly idle, 90 s | 0 | 0 |
| 80 ms apart, 60 s | 0 | 0 |
| syncs of 5 to 200 ms, 60 s | 0 | 0 |
| full links of 50 Mbit/s, 30 s | 0 | 0 |
| 25 servers far beyond their processors, 35 s | 0 | 1, a hand-over |
| one follower loses 30% of its packets, or all from the leader | 0 | 0 |
| whoever leads is stalled for 30 to 250 ms, time after time, 60 s | 37 | 41 |
| 17 stalls of the leader of 30 to 70 ms; 7 of 71 to 97 ms | not run | 0; 7, and no write took over 110 ms |

**The history has no bound.** By reading, each election adds about 28 bytes to the row that every checkpoint writes whole. One an hour is 250 KB a year. One a second would be 880 MB, and the worst row above is near that with either build.

## What else was weighed

- **A commit by the quickest majority** is what we had: any F+1 disks and F+2 memories, of which the leader's disk need not be one.
- **Sets of three and five** keep the old rules. F+2 complaints are impossible in one, and take every follower in the other.
- **A higher priority for the leader's thread** does nothing against a host that takes the whole processor.
- **A hand-over without an election** would need a new rule for voters that go back in time. The election is five round trips and three syncs.

## When all voters are overloaded

With nine servers on one core and a crowd over HTTPS, the test found that the leader had changed in two runs of nine. The logs were not kept, so we do not know which rule did that, and guarded both.
A follower that is over 2 ms late itself bears with silence for 16 times the excess longer. A leader does not hand over unless a quarter of its followers are under 5 ms late. Neither number was tuned, and the figures above are from before them.

A later review found three things.

- **A dead leader is not kept for longer than the election timeout,** which neither guard touches. In the simulator a frozen one was replaced after 580 to 600 ms, just after all had stalled for 400.
- **The allowance was in the wrong place.** It put off the question, which is harmless, and not the complaint. So it did nothing if the leader had been idle before a request came. It is now the heartbeat that gets longer.
- **A starved leader can be kept for good,** if three quarters of its followers are 5 ms late too. It goes only if it stalls for longer than their allowance, or counts as slow. We left that, since we cannot tell it from a leader that overload has made late.

`voters_that_are_all_overloaded_keep_their_leader_but_not_once_it_has_frozen` fails on all six seeds without either guard. With a leader that stands still for 90 ms and not 70, one seed hands over as *slow*, which is the older rule.
Neither guard can matter to a bare majority of nine, which has too few followers to complain or to be compared.
