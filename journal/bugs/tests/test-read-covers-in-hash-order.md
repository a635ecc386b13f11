# A scenario watched covers of the wrong depths

**Found by** a model, while it traced why [packs by size](../../decisions/packs-by-size.md) seemed to make a cover count on a server that had yet to retract.

**How it showed.** `writes_do_not_count_on_restarted_servers_that_have_yet_to_retract` failed on 2 of 20 seeds with that change, and on none of 120 without it.

**Cause.** It took the first two series of `covers_total` for depths 0 and 1. They come in the order of a hash table, and were depths 3 and 4. So it failed when a cover did without a third server too, which is allowed, and would have passed if every cover had counted on the two.
No write was at stake either way. Leaving such servers out only saves a second order, since the voters [reject a cover that a retraction has outdated](../../decisions/retractions.md).

**Fix.** It finds each depth by its label, and counts from the restart. It also demands that those counts rise once the two have caught up. No other scenario takes a labelled series by its place.

**Cost.** None. The servers are unchanged.
