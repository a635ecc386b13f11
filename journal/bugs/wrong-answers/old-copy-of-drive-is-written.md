# An old copy of a drive was written to

**Found by** a model that tested the operator's promises.

**How it showed.** The runbook says that a server reads an old copy of a drive, but writes nothing there. While `status` called a drive an old copy, a segment on it grew by 104 bytes, and `mark.history` was rewritten.
After deletes, compaction also removed a segment there, and wrote a new one. No value was lost.

**Cause.** [Being an old copy](../data-loss/old-copy-of-drive-takes-volumes.md) kept only new shares away. The drive's store was opened and looked after like any other.

**Fix.** Nothing is reclaimed on an old copy. That alone left the test of writing, the footers of open segments, and the marks of the history and the scrub. So the server now asks first whether the drive is old, and
then opens its store through a view that refuses every write as a full disk does, and puts off removals. The store has always had to open and be read on a full disk, so it needs no second mode. `drive add` lets the writes through.
Leaving the drive unopened would give up the reads that the runbook offers.

A model that tested this found that such a copy then counted as "to prune", so the cluster never settled. Nothing on it counts as that now.

**Cost.** The bytes of deleted values stay there until `drive add`. Each start scans the copy's unclosed segments, and begins its scrub anew.

**Test.** `nothing_is_freed_on_an_old_copy_of_a_drive_until_it_is_added`.
