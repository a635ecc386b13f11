# A clone's other sets never find voters that have moved

**Found by** a model that tested the operator's tools. After `move-voters --no-wait`, the files still named set 0. The original served, but in its clone set 2 stayed down.

**Cause.** The data says which set votes, but its addresses are the original's, which a clone must not dial. The files gave only those of the former voters.

**Fix.** The voters move only to later sets, so a clone's files have the addresses of all of those. The command cannot read the seat from the data, which is usually on other machines.

**Cost.** Each file of a clone lists those servers.

**Test.** `a_clone_finds_voters_that_have_moved_since_its_files_were_written`.
