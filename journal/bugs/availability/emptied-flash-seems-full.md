# Flash that has just been emptied makes the cluster "full"

**Found by** the suite: `low_flash_is_merged_early_and_full_flash_refuses_writes_clearly` failed in CI. It had failed once before, and that was wrongly put down to a busy machine.
On three cores it passed 24 of 24 runs, and on 32 it failed 4 of 20.

**How it shows.** Values arrive faster than they are merged onto nearly empty drives. A put gets 507, "the cluster is full", which no client repeats, where 503 `SlowDown` is due.

**Cause.** A server's report joined two moments: the flash's free space, measured up to half a second ago, and the bytes of shares on it now.
When the drives had taken every share in between, the report showed a full flash with no share on it. That is how a flash looks that other programs have filled, which does not pass by itself.

**Fix.** The shares that were there at the measurement count until the next one.
A sibling: a voter whose flash is so full of unmerged shares that it cannot record even a delete also answered a put with 507, and now asks for patience.

**Cost.** None.

**Test.** `flash_that_has_just_been_emptied_does_not_make_the_cluster_full`. Without the fix it failed 9 of 10 runs. `a_voter_whose_flash_is_full_of_unmerged_shares_asks_for_patience_and_not_for_deletes` shows the sibling.
