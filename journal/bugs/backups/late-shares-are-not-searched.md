# Shares that turned up after a recovery were never searched

**Found by** a model that followed the runbooks. With `shares/` mounted 10 s late, or its files put back, `give-up` destroyed the values. A late mount also undid an acknowledged write.

**Cause.** A server without its label answered that it surely had nothing. The empty result was kept until an incarnation changed.

**Fix.** After a recovery, a `shares/` without its label counts as absent until the set is reopened. We did not add mounts and returning files to the events that repeat a search, since such a list had already proved incomplete. Each pass asks every server which shares it keeps, and reads the packs whose holders have changed. `give-up` needs a pass that began after it asked.

**Cost.** While a value is missing and shares are kept, the leader keeps listing them.

**Test.** `the_search_waits_for_shares_that_are_mounted_late`, `a_write_is_not_undone_while_the_disks_with_its_bytes_are_late`, `the_search_ends_without_disks_that_are_named_as_lost_and_resumes_if_their_files_turn_up`.
