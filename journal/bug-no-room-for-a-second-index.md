# A voter with no room for a second index waits for an operator

**Found by** a model that followed the runbooks on full disks. It is open.

**How it shows.** Three voters' disks were over half full of keys. After `cluster recover --from 0`, the other two had no room to copy the recovered index, so nothing was served. A single such voter that needs a snapshot [stays out in the same way](full-voters.md#what-is-left).

**Cause.** A voter keeps its index until a copy is whole. After a recovery it keeps that for good, as `index.generation-0`.

**What was done.** `status` says which directories to move, or how much room to add, and the voter then goes on by itself.

**Why it stays.** Each way to do without the room risks a loss to end a delay, so none was built:

| way | why not |
|---|---|
| Delete the old index. | After a fork, or where the states differ, it alone has acknowledged writes. For a voter that is merely behind, that was [tried and removed](full-voters.md#a-voter-keeps-its-index). |
| Delete it if the recovered history continues it. | The source's disk is then the only one with any index, until the copy ends. |
| Let such a voter go on from its own index. | Equal logs do not prove equal rows, and a recovery is the cure for voters that differ. |

**Deletes do not always end the wait.** In about one of 250 new seeds of `a_voter_with_no_room_for_a_snapshot_catches_up_once_deletes_have_shrunk_the_index`, they did not. In one, the others' idle indexes still had 124,505 bytes with no key left, where 371 is usual.
Their last tombstones are probably too few for a compaction. With thorough compactions while a peer waits that seed passed, but they also change its course, so that proves nothing and was left out.

**Nor do they help a voter that has filled to its last byte.** In seed 29 with `--drives`, one voter has no drives, so its shares leave it less room than the majority, whose room decides when keys stop.
It then applies the deletes in memory, but has no room for the checkpoint that would let its index shrink, and waits for an operator. The others serve on. No fix has been tried, and that seed is expected to fail.

**Test.** `a_recovery_of_full_voters_ends_once_their_old_indexes_are_moved_as_the_status_says` is expected to fail, and checks the advice and the remedy.
