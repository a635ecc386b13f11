# A marked gap stays, although an encoder has filled it

**Ended** by [removing the contest](../../decisions/no-contest.md): each encoder has a directory of its own, and the store keeps what it is sent. What follows describes the releases up to `ef3e5266`. Its tests went with the mechanism.

**It was open** for playlists that do not fit each other.

**Found by** the model that joined playlists across gaps, by reading.

**How it showed.** One encoder is cut off until it counts as gone, and the other restarts meanwhile. The first then delivers the missing segments, but the playlist keeps `#EXT-X-GAP` in their place.

**Cause.** Only a playlist that is further ahead wins. The voters do not know that the stored one has a gap.

**Fix.** When an HLS playlist loses, its server reads the stored one, and lists the loser's whole segments in any marked gaps, each with its own key and init segment. A merge does so too.
The voters accept a server's conditional put that has just the stored window, and it changes neither the winner nor a waiting end. Counting gaps in the summary would have saved the read, but changed a stored format.

**Cost.** One read of the stored playlist for each HLS playlist that loses. It was not measured.

**What is left.** Byte ranges are not filled in, since one encoder's do not fit the other's file. Nor are the segments of a playlist with a greater target duration, or any that [might break the stored one](filled-gap-breaks-the-playlist.md). No fix was tried for these.

**Tests.** “a gap is filled by an encoder that stays behind” (since removed or renamed) and “a gap gets only whole segments and each keeps its key” (since removed or renamed). “a gap is filled from byte ranges and from a greater target duration” (since removed or renamed) is expected to fail.
