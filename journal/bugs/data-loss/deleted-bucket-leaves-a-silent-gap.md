# A reader of one bucket's log got a silent gap

A model that tested the order of the log found it.

**How it showed.** The bucket was deleted, and the log trimmed. The reader resumed with 200, and never heard of the deletes.

**Cause.** Trimming the bucket's last line removed the note of what had been trimmed.

**Fix.** From level 12 on the note stays.

**Cost.** A row for each name that a bucket has had.

**Test.** `a_reader_of_a_deleted_bucket_hears_that_its_lines_are_trimmed`.
