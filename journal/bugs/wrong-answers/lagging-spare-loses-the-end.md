# A finished stream got no end if a lagging spare died

**Ended** by [removing the contest](../../decisions/no-contest.md): each encoder has a directory of its own, and the store keeps what it is sent. What follows describes the releases up to `ef3e5266`. Its tests went with the mechanism.

**It was open** for a manifest with no timeline.

**Found by** a model that tested live video, on `1e0637e4`.

**How it showed.** One ffmpeg published ten segments and ended. The other lagged by 7 s, and was killed 4 s later. After 75 s the playlist had nine segments and no end, in HLS and in DASH.

**Cause.** Any rival's playlist that came 2 s after an ignored end cancelled it, even one that was still behind that end.

**Fix.** Such a playlist renews the note of the end, so the wait for silence begins again. The server that has the end's text follows the new note.
The voters take that text only as far as its input's last playlist goes, so a paused server cannot add an earlier show's segments.
A rival that has caught up still cancels the end, since it may go on for hours. So does any in a manifest with no timeline, which does not show who is behind.

**Cost.** A spare that is behind an end, and is then silent for 1.5 target durations and 2 s, counts as gone even if it comes back.

**What is left.** A model that tested this fix ran ffmpeg with `-ldash 1 -use_timeline 0`. The spare lagged by 8 s, and was killed 5 s after the other's end. The manifest was still live after 70 s, in 6 of 6 runs.
The voters compare edges, and such a manifest has none. No fix was tried: it needs a new rule for the voters.

**Tests.** “a stream ends if a lagging rival dies before it has caught up with the end” (since removed or renamed). “a manifest with no timeline ends if a lagging rival dies” (since removed or renamed) is expected to fail.
