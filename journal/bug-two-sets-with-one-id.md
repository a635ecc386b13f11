# Two copies of the directory can give two sets one id

**This bug is open.**

**How it shows.** `cluster add-set` is run in two copies of `prod/` before either new set has started. Both sets get the same id, and the same server ids with valid certificates.
If both are then deployed, the second takes the place of the first with empty disks.

**The cause.** The command asks the cluster which sets it has had, but a set exists there only once one of its servers has started. So nothing is reserved.

**What was considered.** A new server could refuse to start if the catalog has its id at another address, but it cannot tell that from a move of its own. Giving the sets' certificates
different versions would let the later set shut out the one with the data. The fix is for `add-set` to reserve the id by a record, which needs a new request and a new phase for a set. That has not been built.

**The test.** `two_copies_of_the_directory_do_not_give_two_sets_one_id`, which is expected to fail.
