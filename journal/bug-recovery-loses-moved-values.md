# A recovery loses values that were moved while its source was away

**This is open,** and no fix has been built. It takes the loss of more than F voters for good.

**How it shows.** A voter is down or behind, and another set meanwhile merges or compacts some packs. The other voters' disks are then lost, and `cluster recover` goes on from that voter.
Values that no client has touched get 503, and `lost` lists them, although every disk of their set is intact. In one drill 13 s of absence cost 27 values. No answer is wrong. By reading, a drain does the same.

**Cause.** A move is a write to the index, and the set frees the old pack once a majority has committed it. The survivor's index still names the old pack.
The new one is kept, like [the shares of any lost write](../docs/operations.md#the-first-set-is-lost), until `cluster give-up`. But nothing looks for values in it.

**What could be tried.** A set could free a moved pack only once every voter has the move. Then one voter that is down would stop all reclaiming, which breaks promise 5.
Or the recovery could search the kept packs' tables of contents for the lost values, and check each against the checksum in its row. That needs each pack's size and layout, which were in the lost index.

**Cost.** None, since nothing has changed.

**Test.** `a_recovery_keeps_the_values_that_were_only_moved_while_its_source_was_away`, which is expected to fail.
