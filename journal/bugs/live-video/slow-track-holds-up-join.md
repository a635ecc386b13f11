# A slow track held up joined DASH, and its takeover

A model, as a tester, joined video in segments of 2 s with trick play in segments of 20 s. The video came only every 20 s. With subtitles of 50 s, a takeover took 75 s, and players were told to reload every 50 s. The contest that `join` replaced had been cured of that, but its test went with it.

Every track with a picture held the others back, every track had to have a segment for a period to begin, and the longest segment of any set the patience.

Only the leading tracks now do those things: audio and video, but not trick play, thumbnails or subtitles. The period of updates is never longer than the input's. The cost is that a period may begin with an empty timeline for a slow track.

The tests are `slow_subtitles_and_previews_hold_up_neither_the_video_nor_a_takeover` and `a_dead_encoder_is_left_in_its_videos_time_whatever_its_subtitles_last`.
