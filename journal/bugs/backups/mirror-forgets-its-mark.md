# A mirror that was given other buckets refused the next gap in the log

**How it showed.** A mirror was given other buckets, and found nothing to copy. The source then took writes, and its log was trimmed. The next run stopped, and said that the source might be an old copy. Nothing was lost.

**Cause.** Other buckets begin a new file of notes, and [the mark](mirror-trimmed-old-disks.md) went with the old one. It was written again only once it had changed, or there was a write to note.

**Fix.** Each run begins its notes with the mark that the source has just vouched for.

**Cost.** One sync at each start.

**Test.** `a_mirror_that_was_given_other_buckets_and_had_nothing_to_copy_resumes_across_a_trim`.
