# Deleted objects stayed as readable versions

A model that tested restores found this.

**How it showed.** The null version could be read after the restore.

**Cause.** The bucket got its versioning before the delete.

**Fix.** Such an object is planned as a version, and removed. That is part of [a redesign](../../decisions/fenced-restores.md), which has the costs.

**Test.** `an_object_that_was_deleted_before_the_versioning_is_no_version`.
