# A killed restore leaves unfinished uploads

**How it shows.** After a restore was killed and resumed, every object is right. But the uploads in parts that it had begun stay, take space, and count against their bucket's quota.

**Cause.** A restore keeps no state, and its uploads look like anybody's.

**Why it is open.** Aborting every upload to a restored key could destroy a client's acknowledged parts. The restore must first mark its own, in a way that the completed object does not keep.

**Test.** `a_resumed_restore_leaves_no_unfinished_upload` is expected to fail.
