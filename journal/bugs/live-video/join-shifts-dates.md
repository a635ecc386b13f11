# One change of encoder shifted all later dates

Two models, as testers, found that clips had other content, and that advertising breaks were misplaced, long after a change of input. It took an encoder that cut 2.5 s earlier, or one whose clock was ahead.

`join` replaced a date that went back by a second or more with the last segment's end, and so every later one. That rule is gone: each segment keeps its encoder's date. `clip` refuses a span with segments on both sides of a place where the dates go back by more than a segment. To find such a place it reads one more page of the record.

Resuming only with a segment that overlaps by under a second would keep the dates rising, but leaves out up to a whole segment at each change. So dates may go back at a discontinuity, which is the cost.

At first only the page just before the span was read for this. So a time that a fast clock had reached, many pages earlier, was not seen to be ambiguous. `record` now leaves out a page's number where the dates go back, and `clip` reads each page before such a hole. Earlier releases read those records as before.

The tests are `a_change_of_encoder_leaves_each_segment_its_own_date`, `a_time_that_two_clocks_have_given_to_different_segments_is_refused` and `a_time_that_a_clock_reached_many_pages_too_early_is_refused`.
