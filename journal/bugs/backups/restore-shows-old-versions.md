# A restore showed old versions in a bucket that stays public

A model that tested the fixes to restores found this.

**How it showed.** A bucket with versions was public on old disks and in the head. Versions from a time when it had been closed were served to anybody while the restore added them.

**Cause.** A version can only be added on top, so each was current until the next one followed. Tokens and the mirror would have been given it too.

**Fix.** The restore says of each write whether another is to follow it. The voters note such a version in the same record, and refuse to give it as its key's value, while the restore is unfinished.
That holds if the restore is killed, and ends with any later write to the key. Reads by a version's id are as before. So are the plain reads and the listings of an access key, which may read versions anyway: at first they got 503 too, and that broke a program which watched a restore's progress.
Closing the bucket instead would have shut out the viewers of all its other keys, and no token.

**Cost.** Viewers and the mirror get 503 for such a key meanwhile. So does every public listing of a bucket with versions, which always takes one more query. Level 12 gains a sender and a row (`Bi`). While a restore is unfinished, a read of a value that is newer than its start looks up one more row.

**Test.** `a_version_from_while_a_bucket_was_closed_is_not_public_on_the_way`.
