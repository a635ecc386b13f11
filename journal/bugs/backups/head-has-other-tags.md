# A head had the tags or the lock of another moment

A model that tested backups found this.

**How it showed.** A head had tags from after its position, and later heads kept them. It lacked a hold that was lifted during its run. Or it had older tags, if the object was overwritten during the run.

**Cause.** Tags and locks changed in place under a snapshot. And a snapshot of the latest writes keeps no older value, so a line that changed one could find nothing to list.

**Fix.** At level 12 the state keeps the former tags and lock while a snapshot has them, and the listing tells the tags. At any level, a run checks its listing against the log's lines, and makes a base if one is not accounted for.

**Cost.** Two rows for each version that changes under a snapshot. Below level 12, a change during a run can still be in its head. Tags that an earlier release has stored wrongly are set right by the next base, such as `run --full`.

**Test.** `tags_that_change_during_a_run_are_in_the_next_head_only`, `a_hold_that_is_lifted_during_a_run_is_in_its_head`, `no_head_has_an_object_with_tags_that_were_replaced_before_its_run`, `each_snapshot_has_the_tags_of_its_own_position_and_leaves_no_row_behind`.
