# A quota, and a bucket with tags, could be set by half

A model that tested the S3 interface found it.

**How it showed.** A reader saw one new limit of a quota with the other's old one. A new bucket whose server died had no tags.

**Cause.** Each request was two writes.

**Fix.** From level 12 on each is one. Before that no record can hold both.

**Cost.** None.

**Test.** `the_two_limits_of_a_quota_change_together`, `a_new_bucket_is_never_seen_without_its_tags`.
