# Copied I-frames of MPEG-TS lacked their tables

A model, as a tester, joined Shaka Packager's I-frame playlist. Without a map, RFC 8216 has a player read the PAT and the PMT at the start of the file, and `join` had copied only the range.

Each copy, also that of `clip --copy`, now begins with the packets of its file that precede all audio and video. That costs a small read. Copying the whole file would have cost all of a stream that is one file, for each frame.

The tests are `a_copied_i_frame_of_mpeg_ts_begins_with_its_files_tables` and `a_copied_i_frame_of_mpeg_ts_has_its_tables_in_a_clip`.
