# `join` published an earlier run's segment in place of one whose upload had failed

A model found this by reading, while it wrote [the fold](../../decisions/fold.md). An encoder restarts from 0, and lists a segment whose upload has failed or is late. Once it had listed the next, `join` copied what that name still held, in HLS and in DASH.

Only the newest segment was compared with the one before it.

In HLS each segment now needs a put since its name was last listed. In DASH, one is waited for if it is older than both its predecessor and its init segment, and a manifest may lie between it and that. The cost is that several files which are shown again with no discontinuity count as missing.

The tests are both named `a_segment_whose_upload_has_failed_is_not_taken_from_the_run_before`.
