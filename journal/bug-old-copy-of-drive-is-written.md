# An old copy of a drive is written to

**Found by** a model that tested the operator's promises. Its shares are no longer freed, but the rest is open.

**How it shows.** The runbook says that a server reads an old copy of a drive, but writes nothing there. While `status` called a drive an old copy, a segment on it grew by 104 bytes, and `mark.history` was rewritten.
After deletes, compaction also removed a segment there, and wrote a new one. No value was lost.

**Cause.** [Being an old copy](bug-old-copy-of-drive-takes-volumes.md) kept only new shares away. The drive's store was opened and looked after like any other.

**What is fixed.** Nothing is reclaimed on an old copy. So the bytes of deleted values stay there until `drive add`.

**What is open.** The server tests that the drive can be written, and closes the segments that were open with a footer, before it knows that the drive is old. Then it keeps the marks of its history and its scrub there.
A fix takes a share store that opens without writing, and begins to write at `drive add`. That has not been tried. Leaving the drive unopened would give up the reads that the runbook offers.

**Test.** `nothing_is_freed_on_an_old_copy_of_a_drive_until_it_is_added`. Its check that no file changes at all is expected to fail.
