# The example's cache kept private objects

**How it showed.** By reading `examples/browser/cache.conf`: a private object that was fetched through it with a presigned URL or a token would then be served to anybody.

**Cause.** The cache left the query and `Authorization` out of its key, but forwarded them.

**Fix.** It forwards neither, and so fetches only what anybody may read.

**Cost.** None.

**Test.** `the_example_cache_keeps_nothing_private_and_nothing_under_another_name`.
