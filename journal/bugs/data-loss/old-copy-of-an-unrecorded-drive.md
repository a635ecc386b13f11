# An old copy passes for a drive whose number has no record

It is fixed for a record that rots or is lost, and open for a data directory that is lost whole. **Found by** a model, as a tester, on real servers.

**How it showed.** A bit was flipped in `number-of-drive-*` on each of three servers, whose drives were then mounted late, over [old copies](old-copy-of-drive-takes-volumes.md). New values were merged onto the copies. Once the real drives were mounted, none of them could be read. Their shares were still on the hidden copies.

**Cause.** A [rotten record](../availability/rotten-number-outdates-a-drive.md) counts as none, and without a record any copy is taken for the current one.

**Fix.** The record is kept twice, and the higher of those that can be read counts (`store/src/drive_number.rs`). The release before ignores the second file, which then falls behind and does no harm. So this needs no level.

**Not chosen.** Distrusting a drive that has no record: one flipped bit, or any new data directory, would take a sound drive out of use. Correcting the flipped bit from the record's checksum: that does nothing for a lost file.

**Cost.** One more small file is synced whenever a drive is opened.

**What is open.** A server that has lost both records, as with its whole data directory, still trusts the first copy that it sees. So does one that finds a copy whose own `number` has rotted. That is one failure, and values are hidden only if more than F servers have it at once.
What is left to try is to keep the drives' numbers in the replicated state, as those of labels are. It has not been tried.

**Tests.** `nor_does_it_if_one_record_of_the_drive_has_rotted_or_is_lost`, and the expected failure `nor_does_it_if_both_records_are_lost`, in `sim/src/scenarios/drive_copies.rs`.
