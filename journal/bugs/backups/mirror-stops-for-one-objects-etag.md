# The mirror stopped if only some objects of a bucket had ETags of their own

**How it showed.** In a drill. After a bucket's encryption is changed in Amazon S3, its older objects keep their MD5s and its newer ones have other ETags. Every run then stopped with "has another value", even after starting over. Nothing was lost.

**Cause.** Once one object had kept its ETag, the mirror expected that of its neighbours.

**Fix.** Before a sample stops the mirror for an ETag, [the bytes are compared](mirror-overwrites-for-unknown-etags.md). If the store will not give those, or the parts, the mirror still stops.

**Cost.** In a page of keys that has both kinds, each sample reads up to 16 objects. A run remembers up to 100,000 that were the same, and does not read those again.

**Test.** `a_mirror_goes_on_although_only_some_objects_of_a_bucket_have_etags_of_their_own`.
