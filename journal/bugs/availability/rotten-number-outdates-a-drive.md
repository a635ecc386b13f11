# A flipped bit in `number-of-drive-*` makes a drive pass for an old copy

It is fixed. `ef3e5266` has the same file. Nothing was lost.

**Found by** a model that ran the simulator: seed 451 of an unreleased build said "not settled: server 3 holds 1223 bytes, and its floor is 71". The lowest bit of that file had rotted after the drive's fourth opening, which turns `4` into `5`. The server also rejoined, which plays no part.

**Cause.** The data directory records each drive's number in decimal, with no checksum (`store/src/drive_number.rs`). A record above the number on the drive means that the drive is [an old copy](../data-loss/old-copy-of-drive-takes-volumes.md).
Such a drive is only read. So it takes no shares, and its dead packs stay. `status` calls it an old copy, and advises `shardwright drive add`, which ends that.

By reading, a flip that lowers the number, or leaves no number, does what the loss of the file does: [an old copy may pass for the drive](../data-loss/old-copy-of-an-unrecorded-drive.md) until the real one has been opened again.

**Fix.** We took it that a checksum needs a level, since the previous release would take such a file for none, and trust any copy. But that release reads past leading zeros.
So the number is padded with zeros to a length of 21 plus its remainder modulo 251. A flipped bit leaves the length, and either changes that remainder or leaves no number. Such a record counts as lost, and is written again when the drive is opened.
A framed note at level 13 would have left the bug at level 12, and needed a rewrite at the raise.

**Cost.** None. A record of an earlier release is unchecked until its drive has been opened once.

**Test.** `a_drive_whose_record_has_rotted_is_not_taken_for_an_old_copy` in `sim/src/scenarios/drive_copies.rs`, and `every_flipped_bit_of_a_record_shows`.
