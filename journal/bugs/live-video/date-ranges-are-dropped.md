# Date ranges were dropped, and many of them stalled every channel

Models, as testers, found three faults. A range after the last segment was lost. One with no stated end left the output with its first segment, and a clip from within any range lacked it. With 1,800 ranges, a channel that had none stood still for up to 12 s.

A range was taken for a part of the segment that followed it, an unknown end for the start, and each range was compared with every other for each new segment.

Ranges now belong to the playlist, in a map by `ID` that merges their tags and ends one at its successor. `join` takes them anew from each version, and keeps one with no end while its input lists it. Each page of a record gets those that reach into it, and a clip chooses by dates. A clip takes a range with no end for running only if it has `END-ON-NEXT` or `SCTE35-OUT`, and otherwise for a marker. The cost is that a record stores a range in two or three pages.

The tests are `a_date_range_is_listed_while_it_lasts_wherever_it_stands`, `a_clip_has_the_date_ranges_of_its_time_wherever_they_stood` and `thousands_of_date_ranges_are_joined`.

A model, as a tester, found two faults of that fix in `clip`.

- A growing clip lost the `SCTE35-IN` of a break, which comes when the break is over. Ranges were chosen by the newest segments alone, and are now chosen by the whole clip. The test is `a_growing_clip_gets_the_tag_that_ends_a_break_which_it_already_has`.
- A clip lost a break whose `ID` an earlier one in the same pages had had. `clip` now knows a range by its `ID` and its start. A clip with both has only the first, since RFC 8216 forbids the two in one playlist. The test is `a_clip_has_its_own_break_although_an_earlier_one_had_the_same_id`.
