# `join` missed an init segment that came late

A restarted encoder's init segment could be stored after its second playlist, for instance when its upload was repeated. `join` had by then copied the last run's under that name, and never looked at the name again. So the whole run was published under the wrong map, in HLS and in DASH.

It now compares the ETag with that of its copy before each new piece. Another one that is older than the playlist begins a discontinuity or a period. One that is newer may be the next run's, and waits for the next playlist.
That costs one more HEAD for each segment. The segments that were published before the init segment came keep the old map: waiting for it without end would stop every encoder that writes its init segment only once.

The tests are `an_init_segment_that_comes_after_several_segments_is_used_from_then_on` and `an_init_segment_that_comes_after_several_segments_begins_a_period`.
