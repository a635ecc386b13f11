# A close hides a write's time, so that it undoes a later one

**Open.** `a_closed_put_does_not_undo_a_later_one_on_a_connection_that_was_opened_before` is an expected failure.

**How it shows.** A server or a front is frozen. A client opens a connection, and leaves it unused. It puts a key on a second one, and then again on the first. Then it closes the second, without having read its answer. Both puts are stored, and the first value stays.

**Cause.** The kernel keeps [one time for a connection's unread bytes and its close](../../decisions/two-queues.md). So both the order of opening and the times say that the second connection's put is the last.

**Why it is open.** A client that opens, writes and closes one connection after another leaves just the same, and must not be refused: it reads no answers.
`TCP_INFO` has the time of the last data without the close, but only to a few milliseconds. That would narrow the case to a close that follows at once, and has not been tried.
