# Deletes fill the one full voter to its last byte, and it stays out

This bug is open. **Found by** a model, as a tester of limits.

**How it shows.** One voter of three has a disk of 100 MiB, and is full. The others have 400. Two thirds of the objects are deleted, whose values share packs with the rest. The others shrink from 65 MB of shares to about 40.
The small one grows to 100%, and is `recovering`, since it cannot write its Raft log. It was so after 3 minutes. Deleting all the rest freed it.
It showed in 4 runs of 5, with keys of 900 bytes and values of 10 kB. With keys of 200 bytes and values of 4 kB it held, in one run. Large disks were not tried.

**The cause,** from the files' sizes. The deletes take room before they free any: the Raft log grew from 2 to 8 MB and the index by 2, of a reserve of 12.5. The voters with room are a majority, so nothing holds the deletes back.
Compaction's shares take part of that reserve too. Then no room is left for a checkpoint, or to copy what is live in a segment.

**What was tried.** The tester's disk had been shrunk under the running server, whose segments were therefore four times too large for its reserve. We took that for the cause, and meant to size segments by each measurement.
But with a restart on the small disk before any write, the bug still showed in 1 run of 3. So that change was not made.

**What is left to try.** Keep room for one segment's copy that the Raft log cannot take either, or leave a full voter out of moves until it has reclaimed. Both change who may use the reserve, and need the simulator's runs of full disks.

**The test.** `scattered_deletes_make_room_on_the_one_voter_that_is_full`.
