# A stream's last encrypted segment stays a stub if a server dies

**Ended** by [removing the contest](../../decisions/no-contest.md): each encoder has a directory of its own, and the store keeps what it is sent. What follows describes the releases up to `ef3e5266`. Its tests went with the mechanism.

**Found by** the model that fixed [the case in which an encoder runs on](overtaken-stub-outlives-a-server.md), by reading.

**How it showed.** The stream's very last playlist overtakes its segment, and its server dies. The stub is served, and the longer copy stays a spare.

**Cause.** The playlist's row has the length, but no later playlist comes to pass it on.

**Fix.** A server that is asked for a finished playlist awaits the segments that its row names, and measures them, as the dead server would have.
The read does not wait for that, so the very first viewer could still get the stub if it went straight to the last segment.

**Cost.** If a playlist has ever overtaken an encrypted segment, each server that serves it reads each version once more. It was not measured.

**Test.** “a stub is replaced although the streams last playlist came first and its server died” (since removed or renamed). Its read of the segment before that of the playlist is still expected to fail.
