# Abandoned bulk deletes piled up in front of other writes

**How it showed.** Once, under a flood of DeleteObjects whose clients hung up, another client got 503. With the Raft logs stalled, every such request could be seen to enter the log.

**Cause.** A reservation admits 16 at a time. It ended when the client hung up, but the record had been proposed by then. Administrators' actions and the steps of uploads had the same flaw.

**Fix.** Such a batch is committed by a task of its own, which keeps the reservation until the batch is decided or times out. Buckets take turns for that memory, and one may have three quarters of what the others have left.
Deleting or configuring a bucket counts as 256 writes.

**Cost.** One bucket has about 12 bulk deletes in flight through a server, and not 16. A write of these kinds whose client has gone is now proposed again if its record is lost, as other writes are.

**Test.** `abandoned_bulk_deletes_do_not_pile_up_in_front_of_other_writes`.
