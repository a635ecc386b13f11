# A restore revoked a token that only shared a number with the head's

A model that tested the fixes to restores found this.

**How it showed.** On old disks, a new token got the number of one from the lost history. The restore revoked it along with that one, or replaced its record, and named neither.

**Cause.** A token is known by its signing key and its number, and both histories shared both.

**Fix.** [Each leader has its own signing key](../security/forgotten-token-outlives-its-bucket.md), so the head's revocations and records no longer apply to the cluster's token.

**Cost.** Two tokens cannot have one id. So the head's does not come back, and the restore names it.

**Test.** `the_clusters_token_outlasts_the_heads_revocation_of_another_with_its_number`.
