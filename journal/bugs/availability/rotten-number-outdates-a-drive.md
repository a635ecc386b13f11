# A flipped bit in `number-of-drive-*` makes a drive pass for an old copy

It is open, and `ef3e5266` has the same file. Nothing is lost.

**Found by** a model that ran the simulator: seed 451 of an unreleased build said "not settled: server 3 holds 1223 bytes, and its floor is 71". The lowest bit of that file had rotted after the drive's fourth opening, which turns `4` into `5`. The server also rejoined, which plays no part.

**Cause.** The data directory records each drive's number in decimal, with no checksum (`store/src/drive_number.rs`). A record above the number on the drive means that the drive is [an old copy](../data-loss/old-copy-of-drive-takes-volumes.md).
Such a drive is only read. So it takes no shares, and its dead packs stay. `status` calls it an old copy, and advises `shardwright drive add`, which ends that.

By reading, a flip that lowers the number, or leaves no number, does what the loss of the file does: an old copy may pass for the drive until the real one has been opened again.

**Why it stays.** A checksum changes the file's format. The previous release would take such a file for none, and trust any copy, so the change needs a level.

**Test.** `a_drive_whose_record_has_rotted_is_not_taken_for_an_old_copy` in `sim/src/scenarios/drive_copies.rs` is an expected failure. A random run can meet the bug too, as "not settled", after a line that says `rots: number-of-drive-`.
