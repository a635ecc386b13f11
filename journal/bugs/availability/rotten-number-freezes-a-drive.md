# One flipped bit froze a sound drive, while `status` said `settled`

**Found by** a model, as a tester of disk faults.

**How it showed.** One bit of a drive's file `number` flipped. After a restart the drive passed for an old copy, and took no shares and freed none. A minute after all values had been deleted it still held its 15 MiB, and `status` said `settled`.

**The cause.** A number that failed its checksum was read as 0, which is below the record. And the dead shares of an old copy were left out of the space to reclaim.

**The fix.** A number that is damaged, or lies in a bad sector, is unknown. Like a damaged record, it is no evidence of an old copy, so the drive gets a new number beyond all that it has had (`store/src/drive_number.rs`).
A drive that was opened as an old copy is thawed only by a number that can be read. A read that fails once can no longer lower the record. An old copy's dead shares count as space to reclaim, so its set is not `settled`.

**The cost.** An old copy whose own number has rotted is taken for the current drive, if it is what the server opens. The real one is then called old. That takes two faults on one server.
`ShardwrightDriveFailed` still does not fire for an old copy, whose state is `up`.

**The tests.** `a_drive_whose_number_has_rotted_frees_deleted_values`, `a_cluster_is_not_settled_while_an_old_copy_of_a_drive_keeps_deleted_values` and `a_drive_whose_number_has_rotted_gets_a_new_one_that_outdates_its_copies`.
