# After a restore, no voter could be given a snapshot

**Found by** two models, which tested the core and restores, before any release had the bug.

**How it showed.** After any `backup restore`, a voter with a new disk stayed `recovering`, and logged that a row was malformed.

**Cause.** The fence of restores added three kinds of row, and the list against which snapshots are checked did not have them. Nothing tied the two together.

**Fix.** They are listed. In a build with debug assertions, the state machine now checks every row that it writes against that list.

**Cost.** None in a release.

**Test.** `the_rows_of_an_open_restore_may_be_in_a_snapshot`.
