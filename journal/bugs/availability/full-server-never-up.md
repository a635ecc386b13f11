# A full server was `recovering` for ever after a restart

**How it showed.** One server of five was full, and so had missed some packs. It was `up` until it was restarted, and from then on counted as a failure. A rolling restart, which waits for each server, stopped there for good.
So did one whose quota had room, but not for the next share.

**The cause.** A server that starts cannot know what it has acknowledged, so it owes its share of every pack. This one had no room to repair them.

**The fix.** A server that has no room for its next repair stops owing a pack if nobody counts on it for that (`core/src/prune/planner/mod.rs`). The replicated watermarks must show two things: its own claim no more than it holds,
and all together make a cover at or below the pack's floor. A full server that has lost a share which the others need stays `recovering`. So may one beside other full servers, if their watermarks understate too much.

Since level 13's release, [every server is forgiven like this](../../decisions/quiet-return.md#counting-again), full or not.

Such a set still does not say `settled`, since a share is left to repair.

**The cost.** None for a server that has room. A full one looks at each pack that it lacks once after a start.

**The tests.** `a_full_server_is_up_again_after_a_restart`, `a_server_that_no_share_fits_keeps_no_other_recovering`, and `a_full_server_is_not_up_while_it_lacks_shares_that_the_others_count_on`.

**Tried against it.** An announcement that is still on its way [broke it](forgiven-share-was-announced.md). It also let [two full servers excuse each other](forgiven-on-a-withdrawn-claim.md).
