# A bulk delete, a part or an append ignored its lease

**How it showed.** By reading, and then on real servers. With a lease that had ended, a PUT got 412, but DeleteObjects deleted its keys, a part was stored and an append took a position. So did DeleteBucket and a trim.
A client that had ended its lease would believe that none of those could land any more. The mirror was not affected, since it sends a lease only where one works.

**Cause.** Headers that an operation cannot honour are refused by a list, which the lease's header had not been added to.

**Fix.** A write that cannot keep to a lease gets 501.

**Cost.** None.

**Test.** `a_write_that_cannot_keep_to_a_lease_is_refused`.

**Tried against it.** The start of an upload with a lease gets 501 too. The mirror, which also restores, sends a lease only with a put, a delete or a completion, and its tests pass.
