# A restore revokes a token that only shares a number with the head's

A model that tested the fixes to restores found this. It is still open.

**How it showed.** On old disks, a new token got the number of one from the lost history. The restore revoked it along with that one, or replaced its record, and named neither.

**Cause.** A token is known by its signing key and its number, which both histories share. So does [another bug](bug-forgotten-token-outlives-its-bucket.md) come about.

**Fix.** None has been tried. Sparing the number would revive the revoked token, so it takes a new form of token. `cluster recover` avoids it, by skipping numbers.

**Cost.** None.

**Test.** `the_clusters_token_outlasts_the_heads_revocation_of_another_with_its_number`.
