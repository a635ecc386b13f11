# A voter with no room for a second index waits for an operator

**Found by** a model that followed the runbooks on full disks. It is open.

**How it shows.** Three voters' disks were over half full of keys. After `cluster recover --from 0`, the other two had no room to copy the recovered index, so nothing was served. A single such voter that needs a snapshot [stays out in the same way](../../decisions/full-voters.md#what-is-left).

**Cause.** A voter keeps its index until a copy is whole. After a recovery it keeps that for good, as `index.generation-0`.

**What was done.** `status` says which directories to move, or how much room to add, and the voter then goes on by itself.

**Why it stays.** Each way to do without the room risks a loss to end a delay, so none was built:

| way | why not |
|---|---|
| Delete the old index. | After a fork, or where the states differ, it alone has acknowledged writes. For a voter that is merely behind, that was [tried and removed](../../decisions/full-voters.md#a-voter-keeps-its-index). |
| Delete it if the recovered history continues it. | The source's disk is then the only one with any index, until the copy ends. |
| Let such a voter go on from its own index. | Equal logs do not prove equal rows, and a recovery is the cure for voters that differ. |

**Test.** `a_recovery_of_full_voters_ends_once_their_old_indexes_are_moved_as_the_status_says` is expected to fail, and checks the advice and the remedy.

## A voter that keys have filled to its last byte

**Found by** the simulator, in seed 29 with `--drives`.

**How it shows.** A voter has less room than the majority, whose room decides when keys stop. In that seed it has no drives, so its shares stay beside its index. It spends its ballast while the others still take keys, and then applies the deletes only in memory.
At the end it has 145 bytes free and an index of 533,648, where another's has 117,438. It waits for an operator, and the others serve on.

**Cause.** An index shrinks only by writing: first the checkpoints with the keys that did not fit, and then their tombstones. A snapshot needs room too.

| tried | result |
|---|---|
| It stops writing its log and checkpoints with half its reserve free, until another voter's index is a quarter smaller than its own. | All 10 seeds of the scenario still ended waiting for room for a checkpoint, and seed 29 still failed. |
| Keys stop as soon as any voter is down to its reserve. | All 10 still failed. It also brought back [a worse bug](../availability/one-full-voter-stops-keys.md), in 5 runs of that one's scenario. |

**Test.** The scenario `deletes_free_a_voter_that_keys_have_filled_before_the_others` is expected to fail, as it does on each of its seeds, and checks that more room ends the wait.
A random run that meets the bug fails in words of its own, but only if the disks showed this cause before the deletes. The suite reports that as an expected failure, whatever the seed.

## A voter that has room to copy a snapshot, but not to install it

**Found by** tracing seed 41004842 of `1e0637e4`, with `--servers 5 --sets 1 --drives`. It is open.

**How it shows.** A stranded voter copied a checkpoint of 102,191 bytes, which took its last free byte. It then waited for room for good, and its status gave no figure. The others served on.

**Cause.** A pass asks for room for the tables and their receipts, but not for the manifest that installs them. Raft has taken the snapshot by then, so the voter cannot drop the copy, or take a smaller one later.

**Not built.** Asking for the manifest's room too would narrow the case, but not end it: its size is known only once it is written, and the disk can fill meanwhile. Any more room ends the wait.

**Test.** `deletes_free_a_voter_that_has_room_to_copy_a_snapshot_but_not_to_install_it` is expected to fail, and checks that more room ends the wait.
