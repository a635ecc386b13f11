# A drive never retired if the server's other drives were full

**Found by** a model, as a tester that recorded clients' requests under faults.

**How it showed.** The drive stayed `retiring` with all its shares, and had no `problem`, although the flash had 5 GB free for its 32 MB.

**The cause.** Any drive that takes shares counted as a place to go, even with no room. So the flash was not considered, and each move was refused in silence.

**The fix.** Each share goes to a drive that has room for it, or else to the flash if all that is leaving fits there (`node/src/holder/migrate.rs`). Any refusal for want of room, also by `capacity_bytes`, is the drive's `problem`.

**The cost.** Such shares take room on the flash until a drive has some.

**The test.** `a_drive_is_retired_onto_the_flash_if_the_others_are_full_and_says_why_until_that_has_room`.
