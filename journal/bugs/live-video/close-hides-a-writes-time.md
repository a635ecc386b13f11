# A close hides a write's time, so that it undoes a later one

**Open.** `a_closed_put_does_not_undo_a_later_one_on_a_connection_that_was_opened_before` is an expected failure.

**How it shows.** A server or a front is frozen. A client opens a connection, and leaves it unused. It puts a key on a second one, and then again on the first. Then it closes the second, without having read its answer. Both puts are stored, and the first value stays.

**Cause.** The kernel keeps [one time for a connection's unread bytes and its close](../../decisions/two-queues.md). So both the order of opening and the times say that the second connection's put is the last.

**Why it is open.** A client that opens, writes and closes one connection after another leaves just the same, and must not be refused: it reads no answers.

**What has narrowed it.** `TCP_INFO` has the time of the last data without the close. It counts the kernel's ticks, which a stalled processor can hold up for 50 ms, and a wrong time would misorder the common client. So it is trusted to 0.1 s.
Writes that are over 0.2 s apart now keep their order (`puts_that_are_well_apart_keep_their_order_though_their_connections_close_in_another`). The case that is left is of writes that are closer.

## A second reading

A model that had not written the argument attacked it, and found two holes.

**The case first listed did not leave just the same.** There the client kept the later write's connection open, and got 200 for a write that was then undone. The common client has closed each connection before it opens the next.
So `d4964879` gave a write 409 if its connection outlasted one that was opened after it, and the times proved nothing. **We took that back.** It also refused a put that was still arriving when its key's delete came on a connection that was closed at once (`a_segments_delete_follows_its_put_that_is_still_arriving`). That dropped the write of a client that keeps the rules, and helped only one that reads its answers.

**The kernel can be made to keep the order.** With `TCP_DEFER_ACCEPT`, a connection joins the listener's queue at its first bytes. Over loopback, on Linux 7.3, the case above came out in the order of writing in 100 of 100 trials with it, and in none without.
We did not take it. It gives up the order of opening, on which all of ffmpeg's writes rest. By reading, one lost packet with a request's head would then let ffmpeg's next write pass it. Now that takes the loss of the handshake's last packet too. That would harm the common client for one that we have never seen.

## Two more tries with a 409

[Dropping the kernel's times for a 409](../../decisions/order-of-opening.md#a-409-in-place-of-the-times) refuses clients that wait for each answer, and leaves more cases of this kind.

We also brought the rule of `d4964879` back, sparing ffmpeg, and only where the earlier-opened connection was seen open after the other's close ([the patch](../../patches/refuse-an-outlasting-write.patch)). The case above then got its 409.
But so did a put that was still arriving, from a client that keeps the rules, with nothing frozen (`a_tokens_copy_follows_the_earlier_writes_of_its_source_and_key_and_precedes_the_later`). And a client that closes both connections still left its first value. So we took it back again.
