# A fast ffmpeg with persistent connections stalled at a server, and its deletes came before their puts

**Found by** a model that tested live video, with ffmpeg 9. The stall came with [the wait for pipelined puts](../data-loss/delete-overtakes-pipelined-put.md).

**How it showed.** ffmpeg converted a file with `-http_persistent` straight to a server, to HLS and DASH at once, with a window of three. It has one connection for each track, for playlists and for deletes.
With 180 segments of one second it took 12 to 46 s in five runs, and once ended with a broken pipe. In every run, 243 to 403 segments were deleted before they were put, and stayed. In three, the last playlist was stored before its last segment.

**Causes.**

1. A request that lay behind the last bytes of the one before it was taken to have come with those bytes, and not to be pipelined. It then overlooked what had come on other connections since.
2. Such a put also waited for the deletes' backlog. That closed a cycle, so the deletes left their own wait out, and all ran ahead.
3. A put waited for a delete of its key whose connection had the lower number, though that says nothing of a pipelined request.
4. A pipelined playlist waited for the next segment, whose request ffmpeg opens at once. ffmpeg could not end that while it was blocked on another connection, so each playlist took 15 s.
5. After a short read, the runtime reports an empty socket without looking. But that read opens the window, and the client's kernel sends on. The backlog seemed to end there, and ffmpeg 5's deletes, which each have a connection, went ahead.

**Fix.** Whatever follows a write's bytes counts as pipelined. Where the order is not known, segments go first, then playlists, then deletes; only a put that follows no other waits for any backlog.
ffmpeg's put goes before a delete on a younger connection, unless that is known to be earlier. Other clients keep the order of the numbers, since a wrong guess there would delete a value.
A playlist waits for an open segment that may be later only if it [names that](../wrong-answers/timer-reorders-pipelined-writes.md). A backlog ends only when the kernel has no bytes, and keeps its number until then.

The same five runs then took 3 s each, with no write out of order.

**What remains.** Bytes that a slow link has yet to deliver have no place in the order, so a delete can still pass their put.

**Cost.** One more system call for a pipelining client's read that finds nothing. In a fast conversion, playlists and deletes trail the segments' backlog.

**Tests.** “a fast hls muxer leaves no segment undeleted” (since removed or renamed), “a fast dash muxer leaves no segment undeleted and lists none early” (since removed or renamed), “pipelined playlists do not wait for a segment that was opened after them” (since removed or renamed)
and “a delete on a new connection follows a put that the server has held back” (since removed or renamed).
