# A restore of many buckets seemed to hang

**How it showed.** With 10,000 buckets, a restore printed `comparing: 0` until we stopped it after 250 s. It had then created 4,724.

**Cause.** It created and configured them one at a time, and reported no progress for that.

**Fix.** It does 32 at once, and counts them.

**Cost.** None.

**Test.** None, since only its speed differs. One more run, at a like load, restored all 10,000 in 32 s.
