# The mirror copied a bucket onto itself through a proxy that had a key of its own

**How it showed.** By reading, and then in a test. The destination was the source, behind a proxy that hides the cluster's name and signs each request anew. The mirror went ahead, and so could [undo overwrites](mirror-onto-itself-in-disguise.md).

**Cause.** It began the upload that tells the two stores apart only if the source took the destination's key.

**Fix.** It begins that upload whatever the key. The key now decides only whether a refusal of the upload is an error.

**Cost.** In each run, one upload to the key `.shardwright-lease` is begun and aborted in each such bucket of another kind of store. It is left there, empty, if the key may not abort it.
A proxy that changes the buckets' names still cannot be told from another store.

**A second case** was found by a model that tested what the journal admits. The proxy also refused uploads in parts, and the mirror undid an acknowledged overwrite.
The mark is an object there, so the mirror now looks for that in the source before it copies anything, and takes it out again.

**Test.** `a_bucket_is_not_copied_onto_itself_through_a_proxy_that_has_a_key_of_its_own` and `another_kind_of_store_need_not_take_uploads_in_parts_to_be_told_from_the_source`.
