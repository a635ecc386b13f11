# Full flash was reported as a full index

**How it showed.** On a starved machine, 1 run in 15 of `low_flash_is_merged_early_and_full_flash_refuses_writes_clearly` got `507`, with the advice to delete objects, although the drives were almost empty. Clients do not repeat a `507`.

**Cause.** Values stop at the reserve of the flash, and keys at three quarters of it. If anything takes the quarter between, the voters refuse keys, and the answer did not consider that merging was about to free the flash.
We infer that in the test it was reclaiming, which copies a segment of just that size.

**Fix.** If merging will free a whole reserve on a majority of the voters, a voter refuses a value with `503 SlowDown`, as for any full flash.

**Cost.** None. Writes without a value, and writes through another set, still get `507` in that moment.

**Test.** `a_voter_whose_flash_is_full_of_unmerged_shares_asks_for_patience_and_not_for_deletes`.
