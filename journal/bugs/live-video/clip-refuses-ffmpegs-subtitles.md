# ffmpeg's stream with subtitles could not be clipped

A model, as a tester, followed the manual. `record` and `clip` refused the undated subtitles, and advised an option that was already given. ffmpeg never dates those.

It cuts and numbers them with their variant, so an undated `NAME_vtt.m3u8` now takes the dates of the same numbers in `NAME.m3u8`. That costs one more read for each version. In `join`'s output the two numberings can part by a segment at a change of input. A clip may then lack the subtitles of its first or last seconds; the cues keep their own times.

The test is `ffmpegs_subtitles_are_dated_by_their_variant`.
