# With `--epoch-locked`, `join` stood still beside a healthy encoder

A model, as a tester, stopped an encoder inside a segment whose next part had no key frame, and had both lose one segment. The stream stood still for the other's whole window, and an event for good.

A handover takes only the very next piece, and `join` waited for as long as a live peer listed that number. It now goes on, after a discontinuity, from the first piece after that one which a player can begin with. The cost is the parts up to the next key frame.

DASH had the same fault for a lost segment, by changing between the two for ever. Even without locks, each segment of another track there began the wait for the lost one anew.

The tests are `a_stop_inside_a_segment_costs_only_the_parts_up_to_the_next_key_frame`, `a_segment_that_both_have_lost_is_passed_over_while_they_run` and `a_segment_that_all_encoders_have_lost_is_passed_over_while_their_audio_goes_on`.
