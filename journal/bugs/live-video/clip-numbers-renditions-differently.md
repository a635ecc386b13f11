# A clip gave its audio and video different discontinuity numbers

A model, as a tester, cut clips from just after a change of `join`'s input. In 2 or 3 of 14, the audio began before the discontinuity and the video after it, and each was numbered from 0.

A record now has each segment's number in its playlist, and a clip begins with that. The cost is a few bytes for each segment. What the last release recorded has no numbers, and still begins with 0.

The test is `renditions_that_begin_on_either_side_of_a_discontinuity_number_it_alike`.
