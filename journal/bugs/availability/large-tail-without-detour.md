# A sound majority never served, because a large tail took no detour

**How it showed.** Of five voters, the leader had no link to two, and one follower's disk hung. The two restarted while over 256 KiB was uncommitted. Nothing was written again.

**Cause.** They needed the leader's tail. A large one went on the lane for reads, and a follower passes on only the ordering lane. The leader stayed, since the hung follower answered its heartbeats.

**Fix.** A tail takes the ordering lane whenever that has a detour. And any leader that has work and commits nothing for 10 s resigns, and lets the others stand first. It stays only if fewer than F+1 others are alive, or a majority is full:
no successor could commit then, and it can still answer reads.

**Cost.** A large tail may delay the pings on its way. If most voters' disks hang for over 10 s, reads now stop too, until they are back.

**Test.** `a_large_tail_reaches_restarted_voters_by_a_detour` and `a_leader_that_has_work_and_commits_nothing_resigns_if_it_could_be_replaced`.

**Tried against it.** Eleven random pairs of faults on five voters under large records, first at the leader and then at its successor or another voter: cut links, syncs that hung or took 4 or 9 s, and hanging reads.
Writes never paused for over 1.4 s.
