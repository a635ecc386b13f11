# Many deletes at once left voters with a tiny reserve full for good

**How it showed.** In the simulator, voters had disks of 4 MiB, and so a reserve of 512 KiB, and were full. A client deleted 120 keys of 1,000 bytes at once. The voters then waited for room for a checkpoint,
and refused all writes until their disks grew. Nothing was lost.

**Cause.** The leader paces its log, but it takes a record whole, and a record's history is one row. Records were bounded only by constants: 256 joined writes, the 1,000 keys of a `DeleteObjects`, or 128 KiB of expired keys.
A deleted key takes room four times before it frees any, so a record of a quarter of the reserve did not fit.
And the segments of the Raft log were sized by the file system at start-up, not by the reserve, so dead entries could take another 256 KiB.
Lastly, a flush waited for compaction only by what earlier flushes had written, so a large one could take the room that compaction needed.

**Fix.** Each voter reports how large a record it has room for: 1/16 of its reserve or of its free space, whichever is more. Relays pass on the majority's limit. Gateways and expiry join writes into records of a quarter of that.
A `DeleteObjects` must be one record, so one that is over the limit gets 507, which says to send fewer keys, and changes nothing. While room is scarce, a segment ends at 1/32 of the reserve,
and a flush of over an eighth of the free space waits for compaction to end.

**Cost.** One more field in pings, and in a relay's answers. With a reserve or free space of 256 MiB or more, no record reaches either limit. Below 32 MiB, a `DeleteObjects` of many long keys can be refused.

**Tests.** `a_flush_of_over_an_eighth_of_the_free_space_waits_until_compaction_has_ended`,
`writes_resume_after_many_deletes_at_once_however_small_the_reserve`, `deletes_that_must_be_committed_together_are_refused_unless_the_voters_have_room_for_them`
and `writes_resume_after_many_keys_have_expired_at_once_however_small_the_reserve`.
