# A new cluster accepted keys that were revoked after the newest head

A model that read the documents for admitted gaps found this.

**How it showed.** They worked as soon as the restore had added them.

**Cause.** A backup cannot know of those revocations, and took that for their absence.

**Fix.** Keys and tokens that are restored into another cluster are suspended until `key confirm`, as after a recovery.

**Cost.** One more step after such a restore.

**Test.** `credentials_work_in_a_new_cluster_unless_any_head_has_revoked_them`.
