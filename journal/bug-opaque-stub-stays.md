# A stub whose frames cannot be counted is never replaced

**This is open.** An encoder that is stopped flushes a short segment. The other encoder's whole one replaces it only if it has more frames, and those cannot be counted in WebM, or in a segment that is encrypted whole. Sizes alone do not tell, since two sound encoders' differ.

**Left to try.** Take the durations from the two inputs' playlists.

**Test.** `a_stub_is_replaced_even_if_its_frames_cannot_be_counted` has the expected failure.
