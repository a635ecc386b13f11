# A head had objects that were deleted before its run

A model that tested backups found this.

**How it showed.** A run was killed, objects of a new bucket were deleted, and the bucket got versioning. A restore of the next head brought them back.

**Cause.** The killed run's snapshot kept the values, so their puts were listed. Their deletes were taken for markers that no longer existed.

**Fix.** A run makes a base if the log has a delete after a null version that it has listed.

**Cost.** Rarely, a base that was not needed.

**Test.** `a_killed_runs_snapshot_brings_no_deleted_object_into_the_next_head`.
