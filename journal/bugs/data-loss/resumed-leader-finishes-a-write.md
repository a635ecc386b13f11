# A resumed leader committed an entry by finishing a write

**What holds now.** A leader that has followers counts its own disk towards a commit only as far as a confirmed round has claimed, and a round claims only what was durable when it began.

## The problem

Seed 128 with `--defer-frees`, at `72bf45be`, ended with "the cluster's history has diverged". The leader of three had sent entry 27, one follower had acknowledged it, and its own write was pending when its snapshot was taken.
A clone of its disk, which lacked the entry, went on with the third voter and committed another entry 27. The snapshot was resumed, its write finished 17 µs later, and that made a majority. It had heard nobody, so no rule about breaks in contact could apply.

[Wide quorums](../../decisions/quorums.md) hid this, since the third voter would have had the entry too. With a named quorum it remained: `a_resumed_leader_of_a_bare_majority_commits_nothing_by_finishing_a_write` gave one position to two writes in 4 seeds of 40.

## The fix

Claims existed already, for wide quorums and for full disks. They now apply to named quorums too, and from a term's first entry on. A snapshot from before the write must confirm a new round, which its follower refuses. One from after it has the entry on every copy of its disk.

While only a bare majority runs, each commit takes one more round trip if the leader's sync is the later one, and under load it waits for the next round. That has not been measured on real servers.
The alternative, to send an entry only once the leader has written it, would put two syncs in series.

## A scenario that seemed to lose a write

With the fix, one seed of `a_leader_that_goes_back_for_a_moment_unheard_by_half_of_its_followers_loses_nothing` found its deleted key again. That scenario plays a recording of the later self to the followers.
In this seed the follower's log had the delete in the recorded run, and never got it in the replayed one. The recording has the leader append just as the 0.8 s of notice end, and a replay waits for no answer.
Recordings now run 1% slow, and the scenario asserts that the holders have logged the delete.
