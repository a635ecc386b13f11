# One change of encoder shifted all later dates

Two models, as testers, found that clips had other content, and that advertising breaks were misplaced, long after a change of input. It took an encoder that cut 2.5 s earlier, or one whose clock was ahead.

`join` replaced a date that went back by a second or more with the last segment's end, and so every later one. That rule is gone: each segment keeps its encoder's date. `clip` refuses a span with segments on both sides of a place where the dates go back by more than a segment. To find such a place it reads one more page of the record.

Resuming only with a segment that overlaps by under a second would keep the dates rising, but leaves out up to a whole segment at each change. So dates may go back at a discontinuity, which is the cost. Only the page just before the span is read for this, so a clock that was wrong by more than a page's 128 segments may go unnoticed.

The tests are `a_change_of_encoder_leaves_each_segment_its_own_date` and `a_time_that_two_clocks_have_given_to_different_segments_is_refused`.
