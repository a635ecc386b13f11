# One lost segment stopped its track of a joined manifest for good

A model, as a tester, lost one upload of ffmpeg or Shaka Packager, in 8 of 8 channels. That track never grew again, while the other did. `f2a1a64e` had recovered once the segment left the window.

**Cause.** Each step first extended the sound track. So nothing in it was new for the period that was to pass over the hole. The existing test wrote faster than `join` stepped, and so always had something new.

**Fix.** The tracks are copied in the order of time, and all stop where a leading one does.

**Cost.** Audio waits while its video's segment is late.

**Test.** `one_lost_segment_stops_no_track_although_each_manifest_adds_just_one`.
