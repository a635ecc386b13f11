# A start on an overlay counted sound shares as damaged

**Found by** a model, as a tester of disk faults.

**How it showed.** Three servers started with their data in an overlay's lower layer, as in a container's image. Each logged `shares are damaged`, and `damaged_shares_total` rose by 200 of 200. Every value could be read.

**The cause.** The overlay copies a file up when it is opened, which changes its ctime. A segment that is not as it was recorded has all its layers quarantined until they are verified, and each counted as damaged for that alone.

**The fix.** Such a layer counts only when it fails its check (`store/src/shares/quarantine.rs`). It is quarantined as before.

**The cost.** A share in a changed file is not counted if it is repaired or deleted before its check.

**The tests.** `sound_shares_in_a_file_that_has_changed_do_not_count_as_damaged`. `an_older_copy_over_a_closed_segment_is_noticed_without_a_read` shows that a share which is gone still counts.
