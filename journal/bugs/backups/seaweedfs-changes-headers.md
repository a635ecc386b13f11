# SeaweedFS changes headers of a copy that is called complete

**Found by** a model that tested the mirror, on `aa6ef53e`.

| how it showed | cause | now |
|---|---|---|
| An empty `dir/` lost its metadata and tags. | SeaweedFS makes it a directory. The mirror held back only such keys with bytes. | It also holds back those with tags or any header but a type, and names them. |
| `a.html` of the type `application/octet-stream` is served as `text/html`. | SeaweedFS takes that type for none, and guesses one from the name. | The mirror sends `application/Octet-Stream`, which the store keeps, and reads that back as the usual spelling. |

No request that we tried makes that store keep the usual spelling, not even a copy onto itself. But case means nothing in a media type.
The mirror tries each extension once a run, with an empty object, and respells only where the store guesses. Naming each such key as not copied would have left every object that was put without a type with no copy.

**Cost.** The folders that `s3fs` makes have metadata, so they hold back a mirror to SeaweedFS. A few requests for each extension. A program that compares types letter by letter sees a difference.
What an earlier release has copied keeps its guessed type until a mirror with a new state directory is run with `--overwrite`.

**Test.** `a_copy_in_seaweedfs_is_complete_only_if_it_has_the_same_headers`.
