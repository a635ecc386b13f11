# `lost` called values `gone` that could be read

**How it showed.** Three of five servers lost their drives. `shardwright lost` listed 96 objects as `gone`, and about 30 of those could be read whole. The runbook's
next step is to delete what is listed.

**Cause.** It judged each value by its pack. But the code is systematic, so a value in a volume lies in one or two plain fragments, and needs no others.

**Fix.** A set says which rows of a lost pack are left, and a value is listed only if one of its extents needs another. The values that are not listed would have kept
their pack alive, on one server each, and the report of the loss with it. So the servers that lack the pack now move them into a new one.

**Cost.** While lost values remain, each of those servers tries them again, at intervals that double up to 10 to 20 minutes. If the pack's table of contents is lost, each try is a paced search of the index.

**Test.** `values_that_can_be_read_from_a_lost_volume_are_not_listed_and_are_moved_to_safety`.
