# Deleting empty buckets stopped a cluster that had many tokens

**Found by** a model that tested the order.

**How it showed.** With 198,000 tokens, deleting 1,500 empty buckets at once stopped all requests for up to 55 s.

**Cause.** Each deletion decoded every token, on the thread that applies the log, to find those that named its bucket.

**Fix.** From level 12 a token has a row under each bucket that it names. A deletion reads all tokens only if it revokes over a hundredth of them.

**Cost.** A small row for each token and bucket, and one pass over the tokens when the level is raised.

**Test.** `from_level_12_deleting_a_bucket_does_not_read_the_tokens_of_the_others`.
