# A set that was down while all voters moved did not find them

**How it showed.** Every server of a set was down while each voter in turn was replaced by a machine at a new address. When the set started again, it dialled the old addresses for ever, and its values could not be read. Nothing was lost.

**The cause.** The set knew no voter's address, so a voter had to dial first. But after a move the voters dialled only servers that had confirmed their addresses since, because they
[might be a copy of the cluster](../data-loss/a-copy-joined-the-original.md), and that set the original's.

**The fix.** The catalog notes which move put each address in doubt. A voter that then announces its old address again shows that the cluster has not been copied, so it confirms the subscribers that the same move put in doubt
(`core/src/state/machine/sets.rs`). The voters that have moved then tell those where they are, as they always did.

In a copy every voter has a new address, so none ever shares a doubt with the original's servers. A voter that never ran in the original would, so a voter's first address counts as a move if any subscriber has one.
Voters that all move at once cannot be told from a copy. There is no majority to tell anybody then, so every server needs new files anyway.

**The cost.** A new record, and a new value of an address's standing in the catalog. Old records have the effect that they had.

**The tests.** `a_set_that_was_down_while_all_voters_moved_finds_them`, and `a_voter_that_has_stayed_confirms_the_subscribers_but_none_of_a_copy_does`.

**Tried against it.** A copy of a cluster was started at other addresses, once before and once after all the original's servers had been replaced. It deleted keys, and the original lost none.
