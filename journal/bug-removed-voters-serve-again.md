# Removed voters on old snapshots serve a second history

**Found by** a model that tried out the limits which the documents admitted. They served for as long as they were watched, or halted the real voters once they met.

**Cause.** The voters told removed servers ever more seldom, and forgot them at a restart. They compared histories even with a removed set.

**Fix.** In part. The voters keep those addresses on disk, tell them at least every 10 s for a week, and never halt for them. Until it is told, a whole set that has gone back still serves: nothing that it has differs from a plain power cut.

**Test.** `a_removed_voter_on_an_old_snapshot_neither_serves_nor_halts_the_cluster`.
