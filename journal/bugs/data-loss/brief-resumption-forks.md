# A voter that goes back for a moment could fork the history, or lose a write

**This is fixed** for one such voter at a time, by [quorums that share two voters](../../decisions/quorums.md).

**How it showed.** A voter is resumed from a snapshot of a moment before, with its memory. All of it must happen within 2 s, or its peers [notice the silence](resumed-server-trusted.md), and its connections must survive.
Restoring a virtual machine takes longer, but a standby that is kept in step with it does not.

- **A leader** commits a write with F followers, and the other F get none of its messages. It is resumed from before that, reaches only the other F, and commits another write in the same place. The voters then halt.
- **A follower** acknowledges a write that only a bare majority has so far. It is resumed from before that, and the leader dies. It then helps to elect one of the F that lack the write, and **nothing need halt.**
  The election [waits for the other holders](briefly-resumed-follower.md), so each of those must also be over half a second late, or over a tenth if its connections have just broken.
  Elsewhere a voter may be 5 s late and still count as sound. A large tail, or many sick voters that offer one first, can take that half second too.

**Cause.** The two majorities have only the resumed server in common.

## What no rule can do

Take two runs. In one, the later self has helped to commit a write, and the messages of its other holders are delayed by some time D. In the other, nobody was resumed, that write was never made, and those holders have just lost power.
Until D has passed, the remaining F+1 servers have the same memory, disks and messages in both. In the second run they are sound, and must go on. In the first they must not, if a delay of D is still "in good time".
So every fix waits that long for voters that have just fallen silent: a leader before it commits without them, and an election before it ends. That is a cost, and no proof that there is no fix, since promise 4 allows 20 s.

The machine is no witness. Its disk, its clock and its boot id go back with its memory. A hypervisor may announce a new generation, but need not, and a server may have sent its vote before it is told.

## What was tried first

[Marking the leader's rounds](resumed-leader-killed-at-once.md) closes every case in which a resumed leader hears one follower that has heard its later self, or needs one. That is in use. So is a check that makes the leader's fork loud:
an append carries the checksums of the four entries before it, and a follower also compares the entries that it is sent again. If they differ under one term and index, the voters halt as for [any other fork](../../decisions/divergence.md).

The rest were prototypes, run only in the simulator. These are the median times until the next write, on 25 idle servers (3 seeds) and on five (7 seeds):

| | no wait | elections wait for all | elections wait for those that ping | rounds wait |
|---|---|---|---|---|
| the leader's test | fails | fails | fails | passes |
| the follower's test | fails | passes | passes | cannot be set up |
| the leader is killed, of 25 | 33 ms | 5.2 s | 410 ms | 14 ms |
| the leader is paused, of 25 | 550 ms | 5.7 s | 1.2 s | 540 ms |
| it is killed while one other disk hangs, of 25 | 34 ms | 10.2 s | 1.2 s | 14 ms |
| 12 followers are paused, of 25 | 26 ms | 26 ms | 26 ms | 2.0 s |
| two leaders are killed in turn, of five | 330 ms | 10.6 s | 940 ms | 2.3 s |
| 12 leaders are killed in turn, of 25 | 3.2 s | did not finish | 6.0 s | 5.7 s |

- **Elections wait for all.** A voter that loses its leader [recovers as after a restart](../../decisions/recovering-before-voting.md), and so fetches the fullest log. Every dead leader is waited for, so by projection four in a row break promise 4.
- **Elections wait for those that ping,** for 1 s at most. Of 50 scenarios of faults, the two of a slow leader that hands over failed, and a third could no longer be set up. By projection, 12 leaders that are paused in turn beside a hung disk come close to 20 s.
  By reading, it misses a follower that forgets its vote, or that goes back to before its leader was elected. It also makes all voters `recovering` at each election.
- **Rounds wait.** A round needs 19 of 25, so that any two have more than F in common, or waits 2 s for followers that have just fallen silent. Of those 50 scenarios, one could no longer be set up.
  A set of three would always go at the pace of its slowest server. It confirms before it appends, so by reading it does nothing for a follower that forgets the append.

Elections then waited in a cheaper way, which [closed the follower's case](briefly-resumed-follower.md) for holders that are prompt. They could not wait much longer: by projection, 12 leaders that are paused in turn already took 12.5 of the 20 s.

For the leader, "rounds wait" is not enough, by reading. It passes the test because the links heal within its 2 s. If they stay broken, the resumed leader excuses the F that it cannot reach, and forks as before, with only itself faulty.
So the followers would also have to tell each other which rounds they have heard, and a leader would have to confirm its round afresh after the wait. That has not been built.
Every follower that stalls would then stall all reads and writes of a set of three.

**Cost.** Of the check that is in use: an append is up to 21 bytes longer, and both ends take those checksums.

**Test.** `a_leader_that_goes_back_for_a_moment_unheard_by_half_of_its_followers_loses_nothing`, `a_follower_that_goes_back_for_a_moment_loses_nothing_though_the_other_holders_are_late`,
and the model's `two_named_quorums_that_share_only_a_resumed_voter`. In `two_entries_with_one_term_and_index_halt_the_voters` it now takes three of five that go back together.
