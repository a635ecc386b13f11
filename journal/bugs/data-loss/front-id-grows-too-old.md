# A front lost a long recording, and segments after a long outage

**How it showed.** A model that tested live video found it. A recording of 300 MB and 11 minutes got 503 at its end. After an outage of ten minutes, the segments that had been open were missing.

**Cause.** A write id is dated when its upload begins. The servers refuse an id once they have forgotten a later one of the same sender, and all of a front's writes had one sender.

**Fix.** Each open write of a credential has a slot, which its id names as its process. From level 12 on, only a sender's own forgotten ids count against it.

**Cost.** The servers keep a row for each slot that has been used.

**Test.** `open_writes_share_no_sender_and_a_freed_slot_is_used_again`.
