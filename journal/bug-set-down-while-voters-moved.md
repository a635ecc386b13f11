# A set that was down while all voters moved does not find them

**This bug is open.**

**How it shows.** Every server of a set is down while each voter in turn is replaced by a machine at a new address. When the set starts again, it dials the old addresses for ever, and its values cannot be read.
Nothing is lost. Copying the configuration that `cluster replace` has rewritten to any one of its servers, and restarting that, brings the whole set back.

**The cause.** The set knows no voter's address, so a voter must dial first. But after a move the voters dial only servers that have confirmed their addresses since, because they
[might be a copy of the cluster](bug-a-copy-joined-the-original.md), and that set the original's.

**What was considered.** The catalog does not record whether the voters moved one by one, or all at once as in a copy. An address could be confirmed again when any server that was known beside it
turns out not to have moved, which needs a history of addresses in the catalog. That has not been built: an error there would let a copy change the original's data.

**The test.** `a_set_that_was_down_while_all_voters_moved_finds_them`, which is expected to fail.
