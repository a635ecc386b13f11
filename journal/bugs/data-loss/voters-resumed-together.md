# Voters that go back together with their memory can lose a write

**Found by** a model that gathered the documents' admissions. It is open.

**How it shows.** In the model checker, the leader of five and a follower go back to snapshots from before a write that four have. No ping shows a break. They elect the fifth voter, while the two other holders are late for the canvass, and the write is gone.
It has not been shown with real servers. A paused process notices the pause, so that takes virtual machines that go back within 2 s and keep their connections.

**Cause.** The old quorum and the new one share only voters that have forgotten.

**Why it stays.** Those three have the same memory, disks and messages as if nothing had been written and the other two had died, when they must go on.
[Waiting for the others at each such election](../../../docs/design/elections.md#a-voter-that-goes-back-with-its-memory) would only move the bound, and does not fit into promise 4. Nothing was built.

**Test.** `a_leader_and_a_follower_that_are_resumed_together_unnoticed` is expected to fail.
