# Each DeleteBucket scanned all of the bucket's deleted uploads on the applier

**How it showed.** By reading. A bucket's admin can begin and abort any number of uploads, and then send DeleteBucket again and again.

**Cause.** Deleting a bucket looks for its pending uploads, on the thread that applies the log, and that scan passes the rows of all that have ended until compaction removes them. It cannot stop after some number,
since that differs from voter to voter.

**Fix.** The state machine remembers how far it has scanned for the last 40 buckets, and the pending uploads up to there. It adds those that begin, and looks each up again before it uses it. The answer is that of a full scan, so
records have the effect that they had.

**Cost.** Up to 1,536 keys in memory for each of those buckets. The first scan after a start is as long as before.

**Test.** `deleting_a_bucket_again_and_again_scans_its_uploads_once_and_misses_none`.
