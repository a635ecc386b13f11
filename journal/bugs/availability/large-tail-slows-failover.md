# With megabytes uncommitted on slow links, a failover could take over a minute

**What holds now.** It is fixed from level 13, where a large tail [travels in pieces](../../decisions/tails-in-pieces.md), which fill no link and reach each voter once. That entry has the bound and the figures. [One record that takes seconds on the link](large-record-holds-up-pings.md) is still open.
A leader still limits what it has uncommitted, and rations its older entries. The other patches below act only at level 12, where the bug remains as rare as it was. The bug broke the 20 s of promise 4, and lost nothing.

**How it shows.** In the simulator, the leader of nine dies during a burst of deletes with keys of 1,000 bytes, which reach only one follower. Each server's link then carries 1 MB/s.
The table has the seconds until the next write, for six seeds. A run was ended after a minute.

| | 2,000 deletes | 4,000 deletes |
|---|---|---|
| as it is | 0.2, 0.8, 4, 19, 22, 35 | 20, 24, 27, 58, over 60 twice |
| if a tail is asked for once a minute | 0.2, 0.8, 4, 17, 17, 33 | 4, 21, 22, 24, 28, over 60 |
| without the [canvass](../data-loss/briefly-resumed-follower.md) | 0.04, 0.04, 0.7, 2, 11, 24 | under 2 five times, over 60 once |

**The cause** has three parts.

- A leader could have 16 MiB uncommitted, however slow the links are. A successor that inherits them commits nothing until F others have them too. At 1 MB/s, 20 s are enough for four copies of 5 MB, or twelve of 1.7 MB.
  That was always so, but a follower without those entries usually won. The canvass now finds them, and cannot tell that they were never acknowledged.
- Each voter that canvasses fetches the whole tail from its holder, and asks again every second although it may be on its way. Up to 376 MB were sent in one failover.
- The simulated link has one queue, and these servers had not measured it. So pings wait behind the tails, and the voters take each other for dead. We have not tried real servers, whose lanes are separate connections.

**What was tried.** Asking only once a minute sends fewer copies, and still misses the limit. It is also unsafe: a restarted voter's inquiry goes on without a tail that has not come by its deadline, so one lost message could cost a write.
Keeping proposals out of the log while 512 KiB are uncommitted made the test's three seeds pass. But by arithmetic a fixed limit would bound the log at 5 MB/s where a commit takes 100 ms.
So the limit grows with what the links have just carried, as TCP's window does.

**Cost.** After a rest, a burst of 4 MB of keys takes about three commits instead of one.

**What is left.** The links may slow to 1 MB/s just as the leader dies. By arithmetic, 25 voters can then miss the 20 s if they were committing 2.4 MB/s of entries or more.

**The test.** `megabytes_that_are_uncommitted_hold_up_no_failover_on_slow_links`. On real servers, `the_leaders_log_stays_bounded_while_a_majority_cannot_write` now finds up to 0.8 MB in the log, so its limit went from 20 MiB to 4.
The 16 MiB now bound what waits in memory, which `waiting_proposals_and_uncommitted_entries_together_stop_at_16_mib` checks.

## The second fix

The test's three seeds had passed by chance. Its links are unlimited until the leader dies, so the window is open, and followers lack up to 4 MB. Printing every large frame with its link's queue showed three kinds of waste.

1. A holder sent its tail again each second, behind the last copy.
2. A voter fetched from every holder, 100 ms apart. One was sent seven copies, and the inquiries waited for it.
3. A new leader sent up to 1 MB to each follower at once. Its heartbeats waited 6 s, it was deposed, and its successor did the same. What arrived then was of an old term, and was dropped.

No message has changed. A sender learns that a connection is clear from `Request::Echo`, sent behind the bytes.

| each row adds to the last | seeds | over 20 s | median of the rest, s | their 90th percentile |
|---|---|---|---|---|
| `da1dde4c` | 100 | 17 | 9.1 | 15 |
| no second copy while one is on its way | 400 | 14 | 7.8 | 13.8 |
| a request is ignored once, if an echo is slow | 160 | 1 | 5.5 | 12.2 |
| one tail at a time, and a request is ignored twice | 200 | 2 | 0.8 | 7.0 |
| a new leader rations its older entries | 400 | 0 | 0.8 | 4.3 |
| **it finishes one follower before the next** | 500 | 0 | not measured | |

- The second row passed its first 100 seeds, which nearly passed for a fix.
- Ignoring requests for as long as the links are busy passed 160 seeds without rationing. It is unsafe: faulty askers could keep a tail from a sound voter until its deadline.
  Ignoring them twice [was unsafe too](../data-loss/tail-put-off-loses-a-write.md), and has been taken out again. That entry has the present figures.
- Appends of 128 KiB without rationing were worse than the third row: 6 of 160. Raft sends 64 of them at once.
- Sharing the ration evenly took up to 17.5 s. Seven followers were fed where four were needed, and the leader resigned after 10 s without a commit.

**Cost.** A new leader whose followers lack over 256 KiB in all waits one round trip before it sends the rest. One that lacks under 16 KiB is not rationed, and nor are pages of the archive.

**Tests.** The first now plays 12 seeds. `a_new_leader_is_still_heard_while_its_followers_catch_up_over_slow_links` is for the rationing alone: 3 of 4 seeds fail without it, and 60 pass with it.
The bytes must still cross the link, so what is said above of 25 voters still holds.

## The third fix

A model that gave the test 300 new seeds found two, `9:1168` and `9:1296`, in which nine voters took no write for 20 s. The slowest of the others took 16.7 s. On 25 voters all 300 passed, within 17.6 s.

In both runs pings wait behind the tails, so that voters take each other for dead and recover as after a restart. A new leader also counts as slow, and hands over after a second.
The simulated link has one queue, and real servers have still not been tried.

**Tried, and failed.** A leader that does not hand over for slowness until it has committed in its term: 2 of 280 seeds still failed.

The frames showed two more kinds of waste.

1. A holder sent its tail to all seven members of a wide election, which is safe without it. Now a large tail that finds the links busy is kept back from a voter whose last question was a wide canvass.
   That voter's 60 ms are over by then anyway. Any question with a deadline releases the tail at once, so [the earlier loss](../data-loss/tail-put-off-loses-a-write.md) cannot return.
2. A leader that fell before it committed had added one entry, for which every voter fetched the whole tail again. From level 12 the holder sends only the `Rest`, if that saves 128 KiB.
   The receiver joins it to its own tail before the protocol sees it, or asks again at once if it cannot. The model checker covers that in `rests.rs`, and a unit test tries the join on all triples of some small logs.

| each row adds to the last | seeds | over 20 s | 10 to 20 s | under 1 s |
|---|---|---|---|---|
| `a4a20862` | 0 to 599 | 3 | 50 | 46% |
| no copies for a wide election | 1000 to 2599 | 1 | 26 | 69% |
| **only the rest of a tail** | 1000 to 2599 | 0 | 10 | 69% |

Seeds 3000 to 4999 passed too. The slowest of all took 19.2 s. There the client's server was the last of three that lacked 4 MB of committed entries, and the leader's link was busy throughout.

**Cost.** A new message. A voter that is spared a tail gets it up to 2 s later, if it has no deadline.

**Tests.** The first plays 100 seeds, and six that once failed. Of those, 206, 401 and 530 failed before both changes, and 1546 before the second.

## What the three fixes left open

If three of nine hold the tail, the others are too few for a wide quorum. Each then fetches it from every holder, a tick apart, since it cannot tell a slow holder from a faulty one. Those copies fill the links for 7 s, and all voters recover as after a restart.
Asking fewer holders would spend the deadline on which safety rests. Sending a tail in pieces would let pings pass, but each piece would end a candidacy. Neither was built.

By reading, a voter that cannot join a `Rest` may lose a second. It asks again at once, but the holder ignores that until the echo behind the `Rest` is back.
Letting a whole tail pass a `Rest` was written, but its scenario failed in three seeds of four, for a cause that was not found. It was not kept.

`a_large_tail_that_several_followers_hold_does_not_fill_the_links` was expected to fail. It plays the one seed of 200 that did, with the leader's window opened to 4 MiB.

It shows with the default window too, in 2 of 1,500 seeds. So any change to the servers had about one chance in three of failing the test of 305 seeds.
In one run the first write came after 20.5 s. In the other none came in 40 s: three voters fetched a tail of 1.5 MB from up to six holders, again and again. The delay therefore has no known bound.
In a third, of another build, no voter lost contact. Each new leader's link was full of older entries, so it counted as slow and handed over.

We tried letting that test report one of its runs as this bug, if the trace showed the cause: 10 MB or more sent in the 20 s, and a voter that lost contact or a leader that handed over as slow (`514681b9`).
An independent reading found that weaker, since it forgave a breach of promise 4, so it was undone.

## One holder that wins

That test missed its 20 s once in 200 seeds of a later build. On 1,600 seeds of `6a50a139` none did, 97% took under 2 s, and the slowest, `9:377`, took 19.5 s.
There the only holder of the tail wins, and a wide quorum needs five copies of about 3 MB from its link of 1 MB/s. That is 15 s. It resigns after 10 s without a commit, and the election and a hand-over cost about 3 s more.
So with the window opened to 4 MiB, the links alone can take most of the limit. It was not changed: a leader whose own link is the fault must resign, and cannot tell the two cases apart.
