# Two full servers could each be forgiven on the other's claim

**How it showed.** By reading, and then in the planner's tests. A full server was [forgiven](full-server-never-up.md) a share because four others claimed theirs. It stayed `up` when one of those withdrew its claim.

That alone does no harm, since the other server owes the share and counts as a failure. But it may be full too, and have been forgiven earlier on a claim of the first. That takes two lost shares, and an announcement
from before its restart which arrives very late. No floor falls meanwhile, so [the check for that](forgiven-share-was-announced.md) saw nothing. Two failures would then have lost the pack, though no server counted as one.

**Cause.** Forgiveness outlasted the claims that it rested on.

**Fix.** A forgiven pack is owed again as soon as the watermarks make a worse cover for it (`core/src/prune/planner/following.rs`). It is forgiven again when they have made one at its floor.

**Cost.** A full server that has been forgiven is `recovering` while another repairs a pack that both lack, or while another full server's watermarks understate what it holds of one.

**Test.** `a_forgiven_share_is_owed_again_if_another_server_withdraws_its_claim`.

**Tried against it.** Only by reading. A server without a label that [withdraws its claims](../data-loss/pruned-for-hidden-shares.md) makes a full one owe again too, but that takes more than F failures, and ends when the claims return.
