# After going back to the last release, an old snapshot can lose a write

**Open.** Found by a model that tested the fix of [an old snapshot beside a late voter](bug-old-snapshot-and-late-voter.md).

**How it showed.** A voter went back to the last release, and a snapshot of its disk was taken at that moment. Later it was given the snapshot and this release again, without a boot. It made a bare majority with a voter that had been away, and a write was lost.

**Cause.** The last release does not move [the bookmark](bookmarks.md), so the bookmark still matched the snapshot.

**What was considered.** That release leaves no trace in the machine's memory, so nothing tells this from a plain restart. Trusting no bookmark below level 12 would end it, but a cluster with F servers down would then stop whenever a process restarts. The steps for going back now remove the bookmark.

**Test.** `a_bookmark_that_the_last_release_left_behind_vouches_for_no_snapshot`, an expected failure.
