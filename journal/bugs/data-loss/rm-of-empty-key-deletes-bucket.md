# `rm` with an empty key deleted the bucket

**How it showed.** By reading, and then on a real server. `shardwright rm video/$key` with the variable unset deleted the bucket if it had no objects, as between two streams. Its configuration and the parts of its pending uploads went with it.

**Cause.** The command did not tell `video/` from `video`.

**Fix.** Without `--recursive`, a name that ends with the bucket's slash is refused.

**Cost.** None.

**Test.** `rm_of_an_empty_key_leaves_the_bucket_alone`.
