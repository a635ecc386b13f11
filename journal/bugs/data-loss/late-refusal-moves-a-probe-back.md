# A late refusal made the leader send entries again that were acknowledged

**How it showed.** A probe in the simulator counted it 254 times in 3,000 seeds. It cost only time.

**Cause.** The Raft library lets a refusal set a follower's `next_idx` at or below its `matched`. Its authors have fixed that, in no release. [What followed](../../decisions/raft-library.md#a-late-refusal-can-move-a-probe-backwards) depended on our repeating offers of snapshots.

**Fix.** We apply their bound after each refusal, in `voter/library.rs`.

**Cost.** A follower on an old disk may need one more round trip before it is sent what it has forgotten.

**Test.** `a_late_refusal_does_not_send_the_leader_back_before_an_acknowledged_entry`.
