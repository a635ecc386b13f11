# After a recovery from a fork, the other side's readers get no 410

**Found by** a model that followed the runbooks. A reader kept three lines that were given up, and never saw three that were kept.

**Cause.** `lost_from` is the survivor's end, and not where the two sides parted.

**Fix.** None yet. Both sides have used those positions, so a cursor does not say whose it is. The `recover` line would have to name the fork, but a lineage knows only Raft indexes, and the entries that would give its position may be gone.

**Test.** `a_recovery_asks_which_of_two_histories_to_keep_and_tells_the_others_readers`.
