# A restore brings back a credential that was revoked after the newest head

**Found by** a model, as a tester. It is open.

**How it shows.** A key or token is revoked, and the cluster is lost before the next head. The restore brings it back suspended, and `key confirm --all` puts it in force.

**Cause.** The revocation was only in the lost cluster.

**Why it stays.** The backup has the same bytes whether or not it was made, so no restore can know. A revocation could wait for a head, but could then not be made while the store is away. That is why every credential comes back suspended, and the operator is told.

**Test.** `a_credential_that_was_revoked_after_the_newest_head_is_suspended_until_it_is_confirmed`, whose last check is expected to fail.
