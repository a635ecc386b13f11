# A copy that a front has given up undoes a later write

**Found by** a model, as a tester of the front's fixes. `f2a1a64e` has it too.

**How it showed.** One server is frozen. A copy through a front gets 503, and a put of its key then gets 200. The server thaws and carries out the copy, so the key ends as that. With a token it showed in 2 runs of 2. A signed batch of deletes did the same once.

**Cause.** The front gave a write id only to the writes that it spools, so it could not call off any other, and freed the key although the outcome was unknown. A long copy even freed it at its `200`, which comes before its result.

**Fix.** A copy, a completion, a batch of deletes and a change of tags or locks each have a place in the order, and an id. They are still sent only once. One whose outcome is unknown keeps its place until it has been called off. Its client gets 503 at once, if the spool has room to count the write.

The id goes in `x-shardwright-once`, which servers of `f2a1a64e` take on a copy. A batch's keys are in its body, so one that is in doubt holds up all its credential's later writes in that bucket. Servers can now call a batch off: they refuse all 1,000 ids that it may have.

A tester found that a completion whose body lay unread, behind an earlier write, did not hold its key. Its body is now read while it waits. The same tester found that a copy's id, whose date the servers do not limit, set the date of later signed puts after the front's clock had been ahead. A later tester read that a long copy's failure counted as a success if its text had the word `Result`. Only its root counts now.

**Cost.** The voters remember an id for each such write, and one for each key of a batch. One credential's changes of one key through a front no longer overlap. A server of `f2a1a64e` answers a batch's call-off with 501, and the front then frees the bucket as before. A form is not called off.

**Test.** `tests/cluster/front/copies.rs`.
