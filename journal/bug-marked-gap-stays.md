# A marked gap stays, although an encoder has filled it

**Ended** by [removing the contest](no-contest.md): each encoder has a directory of its own, and the store keeps what it is sent. What follows describes the releases up to `ef3e5266`. Its tests went with the mechanism.

**It was open** for playlists that do not fit each other.

**Found by** the model that joined playlists across gaps, by reading.

**How it showed.** One encoder is cut off until it counts as gone, and the other restarts meanwhile. The first then delivers the missing segments, but the playlist keeps `#EXT-X-GAP` in their place.

**Cause.** Only a playlist that is further ahead wins. The voters do not know that the stored one has a gap.

**Fix.** When an HLS playlist loses, its server reads the stored one, and lists the loser's whole segments in any marked gaps, each with its own key and init segment. A merge does so too.
The voters accept a server's conditional put that has just the stored window, and it changes neither the winner nor a waiting end. Counting gaps in the summary would have saved the read, but changed a stored format.

**Cost.** One read of the stored playlist for each HLS playlist that loses. It was not measured.

**What is left.** Byte ranges are not filled in, since one encoder's do not fit the other's file. Nor are the segments of a playlist with a greater target duration, or any that [might break the stored one](bug-filled-gap-breaks-the-playlist.md). No fix was tried for these.

**Tests.** `a_gap_is_filled_by_an_encoder_that_stays_behind` and `a_gap_gets_only_whole_segments_and_each_keeps_its_key`. `a_gap_is_filled_from_byte_ranges_and_from_a_greater_target_duration` is expected to fail.
