# Through a front, a persistent ffmpeg's delete passes its put

**Ended by** [one path for encoders](../../decisions/one-path-for-encoders.md): `-http_persistent` is refused, and so is any client's pipelined write that another may have passed. The test is now `a_put_that_a_full_spool_has_left_unread_does_not_undo_its_delete`. What follows is from before that.

**Found by** a model that tested live video.

**How it showed.** With `-http_persistent`, `delete_segments`, a spool of 32 MiB and an outage of 45 s, 25 deleted segments stayed with ffmpeg 5, and 1 or 2 with ffmpeg 9.
With no fault, it happened in 3 of 54 fast conversions on a very busy machine.

**Cause.** That ffmpeg sends puts on one connection and deletes on another. The front orders only the writes whose heads it has read, and the put lies unread behind another.

**Fix.** It is open, and none has been tried. A server makes a delete wait while its token has a connection with unread bytes, which it learns from its own HTTP code.
The front would need that knowledge too, and a guard against a deadlock: a delete that waits keeps its room in the spool, and so do the writes behind it, while the unread put waits for room.
If the delete waited outside the spool, a later put of its key could pass it and be deleted, which is worse.

**Cost.** None yet.

**Test.** “a delete follows its put that a full spool has left unread” (since removed or renamed), an expected failure.
