# Two copies of the directory gave two sets one id

**How it showed.** `cluster add-set` was run in two copies of `prod/` before either new set had started. Both sets got the same id, and the same server ids with valid certificates.
If both were then deployed, the second took the place of the first with empty disks.

**The cause.** The command asked the cluster which sets it had had, but a set exists there only once one of its servers has started. And a server at another address was always taken for one that had moved.

**The fix.** `add-set` reserves its id by a record, and takes the next if that one has been taken. Earlier releases reserved nothing, and a recovery can lose a reservation, so there is a second check.
A server that has been formatted and has never run cannot have moved. If the catalog has its id at another address, it exits before it takes any share, and says what to do (`node/src/startup/newcomer.rs`).

**The cost.** `add-set` needs an admin key and a leader that commits. There is a new kind of record and a new row of the index, and one more note until a server's first start.
Two sets that first started within a moment of each other [both passed the second check](two-newcomers-at-once.md).

**The tests.** `two_copies_of_the_directory_do_not_give_two_sets_one_id` and `a_second_set_with_the_same_id_is_refused_and_the_first_keeps_its_values`.
