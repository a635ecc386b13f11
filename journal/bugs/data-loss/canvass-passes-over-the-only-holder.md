# A canvass could pass over the only voter that still had a write

It is fixed, and was never released.

**Found by** a model that read [the rule](../../decisions/takeover.md#the-canvasss-60-ms) by which a set of nine or more does without its last voter. The model checker ran three and five servers, so it had never met that rule.

**Cause.** A wide quorum has F+2 members, so two are sound, and one of those objects. But one member may have had the entry only in memory. If it restarts, it agrees to any bid until it has recovered, and a restart is no fault.
So among nine: the leader and four followers have a write on disk, and a fifth in memory. The four go back unnoticed, and the fifth restarts. The leader is the last to answer, though well within 60 ms, and the write is lost.
[The guarantees](../../../docs/guarantees.md#a-voter-that-goes-back-with-its-memory) cover that case.

**Fix.** A canvass to which an unrecovered voter has agreed passes over nobody. That election waits up to 60 ms, as all did before.

**Test.** `core/tests/model/passed_over.rs` deals out the parts of that story among nine in every way: wide and named quorums, up to F voters that are resumed or down, and up to three that are late. It catches two planted flaws.
A takeover needs no model of its own, since the search already lets any voter stand at any moment, with no pre-vote.
