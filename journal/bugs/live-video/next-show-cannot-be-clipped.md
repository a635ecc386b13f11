# A second show could not be clipped from its start

A model, as a tester, began a second show under one name, and cut it from 2 s before its first frame. `clip` said that segments were missing, though `record` had them all.

The delete of the playlist counted as a version that went unread. Only puts count now. If the next playlist is read before its line has come, `record` waits for that line, which is the only cost.

The test is `the_next_show_can_be_cut_from_before_its_first_segment`.
