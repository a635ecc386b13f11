# A head gave a bucket's objects to the next owner of its name

A model that tested backups found this.

**How it showed.** A bucket was deleted and made again, and a key was issued, just after the snapshot. After a restore, that key read the old bucket's objects.

**Cause.** [An earlier fix](backup-mixes-tenures.md) left a gap between the snapshot and the reading of the credentials.

**Fix.** The run reads the log's lines of that gap. If they delete a bucket that a credential names, or are trimmed, it takes another snapshot.

**Cost.** Two more requests, if any credential names a bucket.

**Test.** `a_bucket_that_passes_on_before_the_credentials_are_read_is_not_mixed_with_them`.
