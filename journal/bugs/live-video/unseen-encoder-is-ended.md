# A stream is ended while an encoder runs that the cluster cannot see

**Ended** by [removing the contest](../../decisions/no-contest.md): each encoder has a directory of its own, and the store keeps what it is sent. What follows describes the releases up to `ef3e5266`. Its tests went with the mechanism.

**It was open.** Found by the model that [mended two restarts](two-restarts-end-a-stream.md), and the first case again by one that tested live video.

**How it shows.** One encoder stops in the stream's first segment, before the other has sent a playlist. Or it stops after the other's restart, whose playlists are in a backlog that shrinks by under a tenth of the time that passes.
The end is served until the running encoder's next playlist.

**Cause.** All inputs that the playlist's row knows have ended.

**Why it stays.** In the second case, and in the first with MPEG-TS, the requests so far are just those of a stream that is over. Only a delay of every end would help, and no delay is long enough for every backlog.

**What was tried** for the first case: an open playlist with no segments stands in for the unseen encoder, so that the end waits for its silence. We ran that against the voters' rules and the gateway's merges, without servers.
The stop came at each tenth of a second, and the stub's playlist stated its rounded length as the target duration. That makes the wait too short for long segments:

| segments of | 2 s | 4 s | 6 s | 10 s |
|---|---|---|---|---|
| stops that still ended the stream | 0 of 19 | 4 of 39 | 10 of 59 | 30 of 99 |

And if the server [dies with the end's text](../wrong-answers/ignored-end-is-forgotten.md), a stream of one segment ends with an empty playlist, for good. That is worse than the bug, so it was not kept.

**Tests.** “an encoder that stops in the first segment does not end the stream” (since removed or renamed) and “a restart that is hidden in a slow backlog does not end the stream” (since removed or renamed) are expected to fail.
