# An upload that has left the spool waits for an attempt that has ended

**Found by** [the front's simulation](../../decisions/course-of-a-write.md), in seeds 150 and 872 of its first 1,500. By reading, `f2a1a64e` has it too.

**How it showed.** The front read no more of an upload, and its key's later writes waited behind it. A real server would give the body up after 30 s, and the upload would be lost.

**Cause.** An upload that is left to one attempt keeps its start for another 256 KiB. If that server seemed unhealthy meanwhile, a second attempt began, and the tape dropped only what that one had played. When it failed, the first could make no room.

**Fix.** No attempt begins beside one to which an unfinished tape has been left.

**Cost.** None.

**Test.** `no_write_is_lost_undone_or_sent_after_its_client`.
