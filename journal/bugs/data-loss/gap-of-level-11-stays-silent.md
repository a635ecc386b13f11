# A bucket's deletion that was trimmed at level 11 stays a silent gap

**Fixed,** by the second option below, [limited to the readers who could have been shown the lines](../../decisions/two-levels.md#the-silent-gap). The test is now `a_reader_hears_of_a_buckets_deletion_that_was_trimmed_at_level_11`. The rest of this entry is from before that.

**Found by** a model that tested the core. It is what remains of [an earlier bug](deleted-bucket-leaves-a-silent-gap.md), and is still open.

**How it shows.** A bucket to which no access key is limited is deleted, and that line is trimmed before `cluster upgrade`.
A reader of that bucket who resumes from before the deletion gets 200 without the trimmed lines, also after the upgrade.

**Cause.** Below level 12, trimming a bucket's deletion removes the note of its last trimmed line. Nothing then tells its name from one that no bucket had at the time.

**Why it is open.** No fix was built. By reading, each of these does harm:

| option | what is against it |
|---|---|
| At the upgrade, note the trimmed position for all buckets. | The reader of every quiet bucket gets 410 although it has missed nothing, and has to list its bucket again. |
| Do that only for names that have no note. | The same, for a reader who waits from an old position for a bucket that is created later. |
| Keep the note at level 11 too. | Voters of the two releases would apply one record differently. And it would not bring back the notes that are gone. |

**Test.** It was expected to fail, and also asserted that the readers in the first two rows get no 410.
