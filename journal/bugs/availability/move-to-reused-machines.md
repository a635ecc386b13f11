# A move to reused machines made the cluster's directory unreadable

**Found by** a model that tested the operator's tools. `replace`, `recover` and the rest then failed with `is listed twice`.

**Cause.** A removed set's file got voters at its own addresses, and was saved unchecked.

**Fix.** A later set may have those addresses. All files are checked before any is saved.

**Cost.** None.

**Test.** `the_directory_stays_usable_when_the_voters_move_to_a_removed_sets_addresses`.
