# The mirror copied a bucket onto itself through a proxy that hid the cluster's name

**How it showed.** The destination was the source, behind a proxy that drops the headers which it does not know. The mirror undid 55 of 300 acknowledged overwrites.

**Cause.** [It knew its source by a header](mirror-other-stores.md), and took a store without that for another.

**Fix.** Before it writes to a bucket of such a store that has the name of one of its originals, it sees whether the source takes the destination's key. If so, it begins an upload in the destination,
and stops if the source lists that. The key alone would not do, since two stores may have been given the same one.

**Cost.** In each run, one request to the source for each such bucket, which is normally refused. A store that shares its key with the source must allow uploads in parts.

**What this missed.** [A proxy with a key of its own](mirror-onto-itself-with-another-key.md). The upload is now begun whatever the key.

**Test.** `a_bucket_is_not_copied_onto_itself_through_a_proxy_that_hides_the_clusters_name`.
