# Completions of uploads pushed out appends' idempotency keys

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** After a million appends with keys and 3,000 completions, a repeat of the first append was appended again.

**Cause.** A completion was remembered as an idempotency key, under the same cap.

**Fix.** From level 12, completions have a million slots of their own, which are used in turn. So they need no trimming, and no new field in the metadata. Those from before `cluster upgrade` count as keys until they are the oldest.

**Cost.** A new kind of row, and up to a million more keys in the index.

**Tests.** `completions_and_the_keys_of_appends_do_not_push_each_other_out` and `a_completion_is_forgotten_after_a_million_more`.
