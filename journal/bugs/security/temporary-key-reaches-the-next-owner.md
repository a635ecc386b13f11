# After a restore, a temporary key reached the next bucket of its name

**Found by** a model, as a tester.

**How it showed.** A key's bucket was deleted, and the name went to another owner. After a restore into a new cluster whose bucket had been made first, the key read and overwrote that owner's objects. So it did after a restore onto old disks that still had the first owner's bucket.

**Cause.** The key named its bucket only by the position of its creation, which is unique only in one history. And a restore that lets a bucket stand for the head's changed nothing that the key names.

**Fix.** A key names the millisecond of the creation too. That follows the rest of its session token, where earlier releases do not look, so it needs no level. From level 14, a restore that adopts a bucket adds one to that millisecond.

**What remains.** A key that an earlier release has issued lacks the date, for the 12 hours that it can last. And [a bucket is adopted only at the restore's end](temporary-key-reads-during-a-restore.md).

**Cost.** Session tokens are 11 characters longer. Keys for a bucket that an operator has made for a restore end with that restore.

**Test.** `a_restore_lets_none_into_the_next_bucket_of_its_name`.
