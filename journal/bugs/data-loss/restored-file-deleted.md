# A segment that was put back over an older copy of itself was deleted unread

**How it showed.** Servers started on slightly old copies of their drives, and reported lost packs. The operator put the real files back, as the runbook says. 25 of 48 objects were then gone for good.

**Cause.** A known name was never listed again. The scrub found no footer at the old length, copied out the layers that it knew, and removed the file.

**Fix.** A segment's length is compared with what was recorded, or its whole stamp if it had no footer. That is done in each round of rechecking, and again before the file is removed or reused. If it differs, the file is pinned and examined again, and its layers are verified.

**Cost.** One `stat` for each segment that a round lists, which is about 1,000 a second on a large disk, and one before each removal.

**Tests.** `a_segment_that_is_put_back_over_an_older_copy_of_itself_is_read_again` and `a_dead_file_that_has_been_replaced_is_read_and_not_removed_or_overwritten`.
