# After 15 s, a server let an encoder's writes change places

**Found by** the model that [made writes wait for pipelined ones](../data-loss/delete-overtakes-pipelined-put.md), as a limit of that fix.

**How it showed.** When a connection was held up for that long, a delete, a later put and a playlist went ahead of puts that lay unread on it. A deleted segment came back, and an older value replaced a newer one.

**Cause.** One timer ended every wait. It also hid two ways to wait for ever: two connections that each wait for the other's backlog, and a backlog that never ends.

**Fix.** After 15 s a write passes only bytes that had not reached the server before it: a write that waits for its client, which then gets 409 if it has the same key, or a connection that has since delivered 64 MiB, more than two kernels hold.
A wait that would close a cycle is left out. Every cycle has one where the order is not known.

**Other timers.** The front has none that changes an order. The balancers' timeouts [do](../data-loss/balancer-reorders-writes.md).

**A slow segment.** A playlist at first still passed a segment whose client needed over 15 s more to send it, since that may be a recording that lasts for hours. Its text tells the two apart.
So the last 32 KiB of a playlist are searched for the uploads that it has passed, and it is stored only once those that it names whole have ended. A dead one ends after 30 s of silence, so that is how late a playlist can now be.
The test is `a_playlist_waits_for_a_segment_that_it_names_however_slow_and_passes_a_recording`.

**Cost.** A delete or a playlist waits for the whole backlog before it, up to 64 MiB.

**Tests.** `pipelined_writes_keep_their_places_however_long_they_are_held_up`. `two_backlogs_that_write_one_key_do_not_wait_for_each_other` and `a_backlog_that_never_ends_does_not_hold_a_delete_up_for_ever` guard what the timer hid.
