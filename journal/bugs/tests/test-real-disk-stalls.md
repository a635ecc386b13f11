# Tests of admission blamed the server for a stalled disk

**How it showed.** With syncs that stall, `large_segments_keep_pace_on_a_long_network` failed 4 of 5 runs, and `stalled_uploads_make_room_for_others_and_then_store_every_byte` 3 of 29.

**Cause.** They assert that no write is held back or shed. A gateway rightly does both once a sync has stalled, as one may while other tests load the disk.

**Fix.** The servers of those tests have syncs that take 2 ms, and leave the real disk alone. None of them restarts, and the assertions are the same.

**Cost.** None.

**Test.** Those two, and the two others that use a long network.
