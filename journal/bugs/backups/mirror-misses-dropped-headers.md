# The mirror calls a copy complete although the store has dropped a header

**Found by** a model that tested the operator's tools. It is fixed: the mirror reads each object back from another kind of store, and names a key whose headers or tags differ.
That is the first option below, whose cost we now accept: "complete" must mean what was read back. It takes a HEAD for each write, one more request if the object has tags, and a GET if the HEAD differs, since some stores count tags only there.
A running mirror remembers what it found, or each retry would send the whole object again, and add a version to a copy that keeps those. The rest of this entry is from while it was open.

**How it shows.** MinIO accepts an `Expires` of `0`, `-1` or an ISO date, and stores the object without it. `mirror --once` names nothing and exits with 0, and a fill lacks the header too.
MinIO also drops `x-amz-meta-x-amz-unencrypted-content-length`, and SeaweedFS an empty `x-amz-meta-*`. The object's bytes are right.

**Cause.** The mirror checks a write by its ETag, and does not read its headers back.

**Why it is open.** No fix was built. We weighed these two:

| option | what is against it |
|---|---|
| Read each object's headers back, and fail the key if they differ. | The store would never take that key, so it would hold the position back for as long as it exists. One `Expires: 0` would make every `--once` fail for a mirror that works today. It also costs a HEAD for each write. |
| Carry such a header in metadata of the mirror's own, which a fill turns back. | The copy would still serve the object without it. That is a new format in other people's stores, and it needs to know what each of them drops. |

**Test.** `a_copy_in_minio_is_complete_only_if_it_has_the_same_headers`, `a_header_that_seaweedfs_drops_is_named`, and `an_object_whose_tags_the_store_drops_is_sent_once_and_holds_the_position_back`.
