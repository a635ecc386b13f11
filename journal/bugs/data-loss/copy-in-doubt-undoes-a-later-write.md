# A copy that a front has given up undoes a later write

**Found by** a model, as a tester of the front's fixes. It is open, and `f2a1a64e` has it too.

**How it shows.** One server is frozen. A copy through a front gets 503, and a put of its key then gets 200. The server thaws and carries out the copy, so the key ends as that. With a token it showed in 2 runs of 2. A signed batch of deletes did the same once.

**Cause.** The front gives a write id only to the writes that it spools, so it cannot call off any other, and frees the key although the outcome is unknown.

**What has been done.** A server used to finish a token's copy after its sender had hung up, as it does an encoder's put. It now drops that like a signed one, so only a race is left.

**The fix** is an id and a call-off for every kind of write, which belongs in the front's one state machine.

**Test.** `a_copy_that_has_got_503_does_not_undo_a_later_put`, an expected failure.
