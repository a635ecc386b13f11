# One bucket's many rules held up every other bucket's expiry

**How it showed.** Beside a bucket with 1,000 busy rules, another bucket's objects expired 28 s late, where 1.2 s is promised.

**Cause.** The leader gave every rule that was due one record, one after another.

**Fix.** Buckets take turns, and within a bucket its rules do.

**Cost.** None. When expiry cannot keep up, a bucket with many rules now gets the same part of it as a bucket with one.

**Test.** `a_bucket_with_many_rules_gets_no_more_turns_at_expiry_than_one_with_a_single_rule`.

**Tried against it.** 199 nested rules over 12,000 long keys, left alone or rewritten without a pause. Another bucket's objects expired at most 0.7 s late.
