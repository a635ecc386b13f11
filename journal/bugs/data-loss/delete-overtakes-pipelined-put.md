# A delete overtook a pipelined put

**Found by** a model that tested live video.

**How it showed.** ffmpeg converted a file with `-http_persistent` and `delete_segments`, straight to a server. 16 segments were deleted before they were put, and stayed for good.

**Cause.** A write waited only for the current write of each other connection. The put was still unread, behind others.

**Fix.** A connection has a backlog until a read of its socket finds nothing, unless it is in the middle of a long body and is not known to pipeline.
A delete waits for its token's earlier connections that have one. A put does so only if it is not pipelined itself, and only for those that write to its directory: otherwise two conversions with one token would hold each other up.
A playlist no longer waits for deletes, since that would be a cycle.

**Cost.** Such a write can wait for the whole backlog. At first it [went ahead after 15 s](../wrong-answers/timer-reorders-pipelined-writes.md).

**Test.** “no write overtakes a put that is pipelined on another connection” (since removed or renamed).
