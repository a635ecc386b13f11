# A stream gets no end if one encoder dies just before the other stops

**This is open.** An `#EXT-X-ENDLIST` is ignored while another input is publishing, and a dead input counts as that for 1.5 target durations and 2 s. Playlists are judged only when one is put, so if none follows, the end is never added.

**Left to try.** Keep the ignored end, and have the leader publish it when the other input has gone.

**Test.** `a_stream_ends_if_one_encoder_dies_just_before_the_other_stops` has the expected failure.
