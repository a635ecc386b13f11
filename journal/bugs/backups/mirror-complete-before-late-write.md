# Another store's very late write can spoil a key of a copy that is called complete

**Fixed for a write that is held up on its way, and open for one that stalls within the store.** A model that read the documents' limits found this. A [backup](../../decisions/backups.md) never writes a name twice, so a late write cannot harm it. The mirror still cannot prevent this, as shown below. It no longer calls such a key complete: it names it as an exception.

**How it shows.** The destination gives no answer to a write, and carries it out over 30 s later. By then the mirror may have copied a newer value of that key, or deleted it, and moved its position on.
The key is then older than [the position promises](../../../docs/mirror.md#what-complete-means), until the mirror [compares it again](mirror-very-late-write.md). That takes up to about five minutes, or until its next run.
A fill in that time takes the old value for the newest.

**Cause.** S3 has no way to call off a request, or to learn that it will never be carried out. So a store that has dropped the write and one that still holds it give the same answers.

**Fix.** A store takes a signature for 15 minutes. So the mirror dates each write 14 minutes and 35 seconds back, by the store's own `Date`, and the store refuses it if it arrives over 25 s later.
MinIO and SeaweedFS both took a signature that was 875 s old, and refused one of 905 s. Amazon S3 was not tried. The mirror first asks each bucket whether it takes such a signature. If a write still gets 403, it is sent again with a plain one.

**Cost.** Two HEADs for each bucket in a run. Behind a proxy that takes over 25 s to collect a body, that is sent twice, and the second time is not protected.

**Why the rest cannot be fixed.** A store checks a signature only when the request's head arrives. The mirror could rule it out only by never moving its position again after one request has timed out. A condition on each write would not do:
a late `If-None-Match: *` succeeds once the key has been deleted, and a late `If-Match` once it has the same bytes again. A cluster has [leases](mirror-late-write.md) for this.
An upload in parts can be called off, by aborting it. But sending every value so would change every ETag, and a delete has no such form.

**Test.** `a_store_that_refuses_signatures_which_are_about_to_end_gets_its_copy_all_the_same`, `a_write_that_reaches_another_store_after_later_heads_changes_no_restore` and `a_write_that_reaches_another_store_later_still_is_named_as_an_exception_and_undone_too`.
