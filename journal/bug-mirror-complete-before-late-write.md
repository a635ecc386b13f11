# Another store's very late write can spoil a key of a copy that is called complete

**Open, and no fix is possible.** A [backup](backups.md) never writes a name twice, so a late write cannot harm it. The mirror still cannot prevent this, as shown below. It no longer calls such a key complete: it names it as an exception.

**How it shows.** The destination gives no answer to a write, and carries it out over 30 s later. By then the mirror may have copied a newer value of that key, or deleted it, and moved its position on.
The key is then older than [the position promises](../docs/mirror.md#what-complete-means), until the mirror [compares it again](bug-mirror-very-late-write.md). That takes up to about five minutes, or until its next run.
A fill in that time takes the old value for the newest.

**Cause.** S3 has no way to call off a request, or to learn that it will never be carried out. So a store that has dropped the write and one that still holds it give the same answers.

**Why no fix is possible.** The mirror could rule it out only by never moving its position again after one request has timed out. A condition on each write would not do:
a late `If-None-Match: *` succeeds once the key has been deleted, and a late `If-Match` once it has the same bytes again. A cluster has [leases](bug-mirror-late-write.md) for this.
An upload in parts can be called off, by aborting it. But sending every value so would change every ETag, and a delete has no such form.

**Test.** `a_write_that_reaches_another_store_after_later_heads_changes_no_restore` and `a_write_that_reaches_another_store_later_still_is_named_as_an_exception_and_undone_too`.
