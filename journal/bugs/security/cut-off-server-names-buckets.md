# A cut-off server names the buckets to a revoked key

**Found by** a model that reviewed the known issues.

**How it showed.** A key was revoked while a server was away. That server, alone, still gave it the status, the status page and the metrics, with every bucket's name and size.

**Cause.** Those routes skip the check for revocation, since operators need them most when there is no majority.

**Fix.** They still answer, but name buckets only if the keyring was confirmed in the last 4 s. One function does that for all three, and drops any metric with a `bucket` label. The monitor token is in the configuration, and keeps the buckets.
Refusing outright would have left an operator blind in an outage.

**Cost.** A server without a majority may take a second longer to answer a key.

**Test.** `a_server_that_has_missed_a_revocation_names_no_bucket_to_that_key`.
