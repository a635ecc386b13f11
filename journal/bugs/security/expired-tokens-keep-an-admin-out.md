# A bucket's admin whose tokens had all expired could not create one

**Found by** a model, as a tester.

**How it showed.** With 1,000 expired tokens, it got `TooManyCredentials` 125 times in a row.

**Cause.** The limit counted rows, expired or not. Each attempt forgot the 16 that had expired first in the whole cluster, which were other buckets'.

**Fix.** From level 14, an attempt at the limit first forgets its own bucket's expired tokens.

**Cost.** Such an attempt reads the bucket's 1,000 tokens, or up to 4,000 if the cluster's admins have issued more.

**Test.** `only_tokens_in_force_count_against_a_buckets_limit_from_level_14`.
