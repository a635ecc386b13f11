# A stream can end without the last segment of an end that had to wait

**Ended** by [removing the contest](../../decisions/no-contest.md): each encoder has a directory of its own, and the store keeps what it is sent. What follows describes the releases up to `ef3e5266`. Its tests went with the mechanism.

**It was open.** A model that tested redundant encoders found it, on `00796559`.

**How it shows.** An encoder's last playlist gets 200 `duplicate`, because the other may still run, or a backlog may still be arriving. Then the server that took it dies. The stream ends without the segments that only that playlist listed. They are stored.
The wait for a backlog is new, so a lone encoder meets this too, if it ends soon after an outage. That wait stays, since without it a stream ends while an encoder runs.

**Cause.** The text of an ignored end is only in its server's memory. Every other end is added to the stored playlist.

**What is mended.** The same happened with no failure, if the other encoder was stopped while it was behind. The server now keeps the text until the stored playlist has got as far, for a minute at most,
and puts it over a shorter end within half a second. That costs two lookups a second meanwhile. The test is “a lagging rivals end is completed by the one that was ignored” (since removed or renamed).
A model that tested this fix found that a paused server then put a deleted show's end over the next show's. So the voters let an end extend another only as far as its input's own last playlist goes:
“an end that a paused server has kept does not extend the next show” (since removed or renamed).

**What was tried.** The server at once added the end's segments to the stored playlist, but for a last one that looked short. Two older tests showed that to list stubs: one that is the playlist's only segment, and one whose playlist gives it the full length.
The text would have to be stored beside the playlist, as a spare segment is, and be weighed when the last encoder has gone. The playlist's row has no field to name it, and holds neither the segments' names nor their lengths. That was not built.

**Test.** “an ignored ends whole segments outlast its server and a lagging rivals end” (since removed or renamed) is expected to fail.
