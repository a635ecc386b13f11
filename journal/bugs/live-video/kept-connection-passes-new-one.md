# A write on a kept connection passes an earlier one on a new connection

**Fixed.** A key's writes are merged by the kernel's times of receipt: see [the decision](../../decisions/two-queues.md). `a_frozen_server_keeps_the_last_put_whatever_connections_carry_the_puts` and its twin for a front run every row of the table.

**How it shows.** A server or a front is frozen. A client puts a key on a new connection, waits for no answer, and puts it again on a connection that it has used before. Both puts get 200, and the first value stays.
Each case was run six times at a server, and six times at a front, and then again behind 200 other new connections:

| the first put | the last put | the first value stayed | behind the others |
|---|---|---|---|
| on a new connection | on a new connection | 0 of 12 | 0 of 12 |
| on a kept connection | on another kept connection | 0 of 12 | 0 of 12 |
| on a kept connection | on a new connection | 0 of 12 | 0 of 12 |
| pipelined | on a new connection | 0 of 12 | 1 of 12 |
| on a new connection | pipelined | 0 of 12 | 6 of 12 |
| on a new connection | on a kept connection | 11 of 12 | 12 of 12 |

ffmpeg does not meet it, since it opens a connection for each write, and `-http_persistent` is refused. Nor does a client that waits for its answers, or any client while only the servers behind its front are frozen.

**Cause.** A kept connection gets its number when the runtime reports its bytes, and a new one when it is accepted. The kernel keeps each of those two queues in order, but does not say how they interleave. The 409 for a crossed pipelined write compares the same numbers, and knows nothing of a connection that has not been accepted.

**Why it stayed open.** The requests are those of two threads that write one key at once, which S3 clients do, so they cannot be refused. The kernel's times of receipt (`SO_TIMESTAMPING`) might order them. That had not been tried, and those times come from a clock that can be set back.
