# A marked gap stays, although an encoder has filled it

**Found by** the model that joined playlists across gaps, by reading.

**How it showed.** One encoder is cut off until it counts as gone, and the other restarts meanwhile. The first then delivers the missing segments, but the playlist keeps `#EXT-X-GAP` in their place.

**Cause.** Only a playlist that is further ahead wins. The voters do not know that the stored one has a gap.

**Fix.** None was tried. A summary could count the gaps, and a playlist with fewer could win a tie.

**Test.** `a_gap_is_filled_by_an_encoder_that_stays_behind`, which is expected to fail.
