# Voters that go back together with their memory can lose a write

**Found by** a model that gathered the documents' admissions. It is open.

**How it shows.** In the model checker, the leader of five and a follower go back to snapshots from before a write that four have. No ping shows a break. They elect the fifth voter, while the two other holders are late for the canvass, and the write is gone.
It has not been shown with real servers. A paused process notices the pause, so that takes virtual machines that go back within 2 s and keep their connections.

**Cause.** The old quorum and the new one share only voters that have forgotten.

**Why it stays.** Those three have the same memory, disks and messages as if nothing had been written and the other two had died, when they must go on.
[Waiting for the others at each such election](../../../docs/design/elections.md#a-voter-that-goes-back-with-its-memory) closes it, but breaks promise 4: [that was built](../../decisions/wider-quorums.md), and is kept as a patch.

## What any fix must pay

Say that a write is acknowledged once q of N voters have it, and that r voters may elect without waiting out the silence limit. The two groups may share just q+r−N.
If that is F or fewer, all of those may have gone back. The electors are then in the same state as if nothing had been written and the rest had died, unless a sound elector *knows* that it was left out of the write.
It can know that only if the write waited for it to be told, or for its lease of 0.7 s to end. Nothing else can reach it in time, since a sound voter may be 5 s late. So every design does one of three things.

| design | while all are up | five of 25 freeze | promise 4 |
|---|---|---|---|
| 1. Every election waits 5 s for the silent. | no change | 5 s, if the leader is among them | Twelve leaders that freeze in turn take a minute. |
| 2. q+r > N+F, so 19 of 25 for both. Fewer must name themselves, and the first such naming waits 5 s. | A commit waits for the 19th voter's memory, and a round of reads asks 19, not 14. | no longer than now, but then at the pace of the second slowest of 20 | The seventh failure stalls for 5 s, and each later one for a notice. After a restart the sum of `timers.rs` is about 27 s. |
| 3. Every quorum is named, and has all the voters that keep up. | Every commit and every read waits for the slowest of 25. | 1.1 to 1.5 s, and likewise whenever any one voter is 0.24 s late | Each failover takes a notice, so the sum is about 28 s. A voter that was left out and is named again may cost 5 s. |

These figures are by arithmetic. On a set of five, 19 becomes 4, so the second design stalls for 5 s at the second frozen server.

**So no design is free, but we have not proved that none keeps promise 4.** The second seemed the nearest, and [building it](../../decisions/wider-quorums.md) showed the rest of this paragraph to be too hopeful. It lets five of 25 fail with no longer a stall than today's.
It misses the 20 s only in the worst schedule, where a restart beside a hung disk has already taken 10 s and each new leader then freezes. To fit that too, the restart's wait would have to count as the 5 s, and each notice would have to overlap its election timeout, which leaves under a second to spare.
It would also add a third to the messages of every round of reads, and with five down it would have one voter to spare. On machines that their hosts starve, that sets the latency of every request. We chose not to pay that for a loss which needs two virtual machines to go back together, within 2 s, with their connections intact.

A hypervisor's generation counter would tell a machine that it has been resumed, and so avoid the argument above. It was not tried. Not every hypervisor has one, so it would narrow the bug and not close it.

## A second reading

A model that had not written the argument attacked it, and it holds: it rests only on the electors' state. Only a signal from outside the snapshot avoids it, and nothing was built for these.

| signal | why it is not enough |
|---|---|
| A jump between the monotonic and the real clock | Both go back with the snapshot. The real one jumps only when something sets it, which may be after the election, or never if the time daemon slews. And a source of time that steps would make all voters doubt themselves at once. |
| Linux's `vmgenid` driver | It tells programs by an event, some time after they have begun to run again, and not in a container's own network namespace. That would win most races with an election, but no test here can raise the event, so it would be an untested rule in voting. |
| A counter that programs can map, as in `/dev/vmclock0` | A voter could read it before each answer, with no race. It is the one to try. The machine on which this was written has no such device. |

These are arguments from how Linux is known to work, and none was tested. TCP narrows the case further than the known issue says: once a sound voter has had its bytes acknowledged by a later self, it cannot send them again, and that connection is dead. So the sound elector must have exchanged nothing with the two since their snapshots.

**Test.** `a_leader_and_a_follower_that_are_resumed_together_unnoticed` is expected to fail.
