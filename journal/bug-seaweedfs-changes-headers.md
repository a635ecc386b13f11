# SeaweedFS changes headers of a copy that is called complete

**Found by** a model that tested the mirror, on `aa6ef53e`. Half of it is open.

| how it showed | cause | now |
|---|---|---|
| An empty `dir/` lost its metadata and tags. | SeaweedFS makes it a directory. The mirror held back only such keys with bytes. | It also holds back those with tags or any header but a type, and names them. |
| `a.html` of the type `application/octet-stream` is served as `text/html`. | SeaweedFS takes that type for none, and guesses one from the name. | Open. |

No request makes that store keep that exact type. The mirror could name each such key as not copied. But that is the type of every object that was put without one, so most users would never have a complete copy, although every byte is there.

**Cost.** The folders that `s3fs` makes have metadata, so they hold back a mirror to SeaweedFS.

**Test.** `a_copy_in_seaweedfs_is_complete_only_if_it_has_the_same_headers`, whose second half is expected to fail.
