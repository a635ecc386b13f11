# A quota, and a bucket with tags, could be set by half

A model that tested the S3 interface found it.

**How it showed.** A reader saw one new limit of a quota with the other's old one. A new bucket whose server died had no tags.

**Cause.** Each request was two writes.

**Fix.** From level 12 on each is one. Before that no record can hold both.

Comparing the documents with each other showed what was left at level 11: a second write that failed could be answered with `SlowDown`, 507 or a 4xx, each of which says that nothing happened. It now gets 503 `ServiceUnavailable`, and the message says which half is certain.

**Cost.** None.

**Test.** `the_two_limits_of_a_quota_change_together`, `a_new_bucket_is_never_seen_without_its_tags`, “a request that has happened by half is not said to have changed nothing” (since removed or renamed).
