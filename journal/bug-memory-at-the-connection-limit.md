# At its limit of connections, a server can take more than 1 GiB

**This is open.**

**How it shows.** A stalled download takes 64 to 71 KiB, whatever its object, as measured with 2,000 of them on one server. By projection, 16,384 take 1.0 to 1.1 GiB,
in addition to the buffers that have budgets. [Sizing](../docs/sizing.md) gives a server 1 GiB.

**Cause.** A connection that has stalled holds up to two copies of 32 KiB, and the HTTP library's buffers. No budget counts those.

**What was tried.** [The part that grew with the object](bug-download-memory.md) is gone. For the rest, the copies could shrink as connections grow in number, or the limit on connections
could follow from a budget. Neither has been tried.

**Test.** `the_memory_of_a_stalled_download_does_not_grow_with_its_object` has it as an expected failure.
