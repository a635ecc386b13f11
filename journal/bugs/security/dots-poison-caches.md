# A token could replace another stream's segments in a cache

**How it showed.** A token for `live/mallory/` put the key `live/mallory/../news/1.ts`, and fetched it once through the cache of `examples/browser`. Viewers then got those bytes for `live/news/1.ts`.

**Cause.** Dots mean nothing in a key, but the cache resolved them for its own key, and forwarded the path as it had come. Many caches do.

**Fix.** A token cannot write a key with a segment that a cache might take for `..`, or one that leaves its prefix when slashes are merged. An access key still can, as in S3, and such objects may exist already. So every
answer to a path with such a segment is marked `no-store`. The example's cache now asks for exactly the path that it keys by.

**Cost.** Those writes get 403, and such objects are not cached.

**Tests.** `a_token_cannot_write_a_key_that_a_cache_would_take_for_another_streams` and `an_object_whose_name_climbs_out_of_its_place_is_not_cached`.
