# After growth from 3 to 7, empty indexes elected each other

**Found by** a model that tested the operator's tools. Servers 3 to 6 came back on disks from before the move, and answered 404.

**Cause.** An empty index took the first set to be as large as the server's own, so servers 0 to 6 were its voters.

**Fix.** It is opened with the first set's size.

**Cost.** Such voters wait for one that has the history.

**Test.** `new_voters_on_disks_from_before_the_move_do_not_elect_each_other`.
