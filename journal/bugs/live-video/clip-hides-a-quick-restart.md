# A clip had no discontinuity at a quick restart

A model, as a tester, killed ffmpeg and started it again at once. With numbers from the clock, 2 to 4 of 8 restarts took the very next number. The clip's timestamps then went back with no discontinuity, and hls.js played 21 of its 27 s.

`record` took a version that shared no segment with the last for the same run if its number was the next and its date within a second.

Such a version now begins a discontinuity, unless it lists several segments and its first date is the last one's end to 2 ms. A restart is dated by the clock, and its first version lists one segment. The exception is for a `record` that has missed exactly one window: a discontinuity in that rendition alone would part it from its siblings. The cost is a discontinuity before each segment of a playlist that lists only one.

That still hid a restart whose first version `record` had missed. The log has that version's size and MD5, which are those of the beginning of the one that was read. So the log is now asked, and another init segment counts too. Only where those lines have been trimmed do the number and the date decide alone.

The tests are `a_quick_restart_that_takes_the_next_number_is_a_discontinuity`, and the one after it.
