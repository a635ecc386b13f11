# A put that waits in a busy front's line undoes its key's later put

**Found by** a model, as a tester that recorded 1,500 clients' requests through a front. It came with [the line](../../decisions/line-at-a-front.md).

**How it showed.** In a burst of new connections, a signed put on one of them times out after 0.3 s, and is closed. The client puts the key again on a connection that it had kept, and gets 200. The first value then replaces that, in 14 of 20 trials.

**Cause.** A write waits for what has reached the kernel before it. A connection in the line has left the kernel's queue, but has no place yet, so nothing waited for it or refused it. It began within its second of grace.

**Fix.** Each key remembers when its latest write came. One that turns out to have come earlier is not carried out if its client has hung up. A front asks that again at the body's end, since a hang-up lies behind the body.

To refuse every write that has been passed would have given 409 to plain concurrent writers in any burst of over 16 connections.

**Cost.** 16 bytes for each of up to 131,072 recent keys.

**Test.** `a_put_that_was_given_up_in_a_fronts_line_does_not_undo_a_later_one`.
