# One old snapshot and a late voter lost a write

**Found by** a model that tried out the limits which the documents admitted. After a power cut, one holder of a write came back on a snapshot, and the other booted 7 s late. The write was lost, and its position was used again.

**Cause.** A bare majority gave up on silent voters after 5 s.

**Fix.** A voter needs F+2 answers unless [its machine's memory vouches for its disk](../../decisions/bookmarks.md).

**Cost.** A bare majority stays down after a boot, until `cluster go-on`.

**Test.** `an_old_snapshot_loses_nothing_to_a_holder_that_boots_late`, `one_old_disk_loses_no_write_however_late_the_other_holders_are`.
