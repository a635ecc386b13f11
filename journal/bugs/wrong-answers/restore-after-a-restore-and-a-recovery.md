# Positions go back at a restore that soon follows a restore and a recovery

**Found by** a model, as a tester of [the fix for sequencers](sequencer-goes-back-after-a-restore.md). It is open.

**How it shows.** A restored cluster is recovered, and then lost within three weeks. A head from before the recovery is restored. Positions, and so sequencers, are then lower than the lost cluster's.

**Cause.** A restore skips to the time in microseconds. A recovery adds up to 2 × 10^12, which puts its history 23 days ahead of that.

**What was weighed.** A quicker unit would pass 2^53, beyond which JSON's readers round. From level 14 a recovery could skip to the time too, but the mirror tells generations by dividing positions. And a recovery would then rest on a clock for never using a lost position again, which is the greater promise.

**Test.** `a_cluster_with_prepared_buckets_skips_too_and_so_does_one_that_follows_a_recovered_one`, an expected failure.
