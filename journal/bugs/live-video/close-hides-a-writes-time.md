# A close hides a write's time, so that it undoes a later one

**Open.** `a_closed_put_does_not_undo_a_later_one_on_a_connection_that_was_opened_before` is an expected failure.

**How it shows.** A server or a front is frozen. A client opens a connection, and leaves it unused. It puts a key on a second one, and then again on the first. Then it closes the second, without having read its answer. Both puts are stored, and the first value stays.

**Cause.** The kernel keeps [one time for a connection's unread bytes and its close](../../decisions/two-queues.md). So both the order of opening and the times say that the second connection's put is the last.

**Why it is open.** A client that opens, writes and closes one connection after another leaves just the same, and must not be refused: it reads no answers.

**What has narrowed it.** `TCP_INFO` has the time of the last data without the close. It counts the kernel's ticks, which a stalled processor can hold up for 50 ms, and a wrong time would misorder the common client. So it is trusted to 0.1 s.
Writes that are over 0.2 s apart now keep their order (`puts_that_are_well_apart_keep_their_order_though_their_connections_close_in_another`). The case that is left is of writes that are closer.
