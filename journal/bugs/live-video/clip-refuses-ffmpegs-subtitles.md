# ffmpeg's stream with subtitles could not be clipped

A model, as a tester, followed the manual. `record` and `clip` refused the undated subtitles, and advised an option that was already given. ffmpeg never dates those.

It cuts and numbers them with their variant, so an undated `NAME_vtt.m3u8` now takes the dates of the same numbers in `NAME.m3u8`. That costs one more read for each version.

The test is `ffmpegs_subtitles_are_dated_by_their_variant`.

That fix gave wrong clips of joined streams. A model, as a tester, killed one of two ffmpegs, and clips then had their subtitles a segment late. At the change, `join` passed over a segment of video that its date showed to have been shown, but not over the undated subtitles, so their numbers parted. `join` now dates the subtitles by their variant in the input, where the numbers agree, at one more read for each version. Subtitles that it has left undated, as the last release does, are refused after a discontinuity. The tests are `ffmpegs_subtitles_keep_their_variants_dates_through_a_change_of_encoder` and `subtitles_that_join_left_undated_at_a_change_of_input_are_refused`.
