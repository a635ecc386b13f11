# The runbook for restoring put older values over newer ones

**Superseded.** [Backups](../../decisions/backups.md#what-the-mirror-lost) have replaced the mechanism that this is about.

**How it showed.** After a recovery that had lost nothing, restoring last night's copy undid today's overwrite, brought back a deleted key, and exited with 0.

**Cause.** The runbook ran the mirror backwards, or rclone, and both copy whatever differs. Neither store is newer as a whole: the copy may have writes that the cluster lost, and lack others that it kept.

**Fix.** A first listing overwrites nothing that differs without `--overwrite`. `mirror --restore` decides for each key, from the copy's position, the position from which writes were lost, and the log in between. What it cannot decide, it names and leaves alone.

**Cost.** A mirror with a new state directory fails on objects that have changed meanwhile, until it is given `--overwrite`. A restore keeps in memory the keys that changed since the copy's position.

**Test.** `a_first_listing_overwrites_nothing_that_differs_unless_it_is_told_to`, `16c6663:restoring_last_nights_copy_keeps_the_newer_writes_that_a_recovery_has_kept`, `16c6663:the_drill_with_a_copy_in_another_cluster_ends_with_the_newest_value_of_every_key` and `16c6663:the_drill_with_a_copy_in_moto_ends_with_the_newest_value_of_every_key`. The last three run the commands of the guide.

**Tried against it.** Twelve random histories of 120 keys, with uploads, repeated values, trims, a killed mirror, an interrupted restore and a second recovery, ended with each key's newest value, or with the key named and a failure.
