# One bucket's tokens could take away the alert for another's encoder

**Found by** a model, by reading. It was not shown on real servers.

**How it would show.** A server keeps the time of the last write for 4,096 tokens. Once so many others had written, an encoder that had stopped lost its series, and so its alert. A bucket's admin can make that many, a thousand at a time.

**Cause.** The series that had been silent for longest went first, in whatever bucket.

**Fix.** They go from the buckets that have the most.

**Cost.** None.

**Test.** `one_buckets_tokens_do_not_take_the_series_of_anothers_encoder_that_has_stopped`.
