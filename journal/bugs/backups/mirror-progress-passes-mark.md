# The mirror missed that a copy had lost its last writes

**Found by** a model that tested backups and the mirror. It said complete while the copy served a deleted object.

**Cause.** Progress was saved four times a second, but the destination's mark was taken every five seconds.

**Fix.** Only progress that a mark covers is saved.

**Cost.** Four small requests a second, and `progress.json` is up to 250 ms further behind.

**Test.** `a_copy_that_loses_the_last_delete_is_not_called_complete`.
