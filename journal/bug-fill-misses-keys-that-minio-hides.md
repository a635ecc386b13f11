# A fill from MinIO leaves out the keys under another key's name

**Found by** a model that tested other stores. With `show` and `show/1` in the copy, a fill gives only the first, and exits with 0.

**Cause.** MinIO accepts both, but lists nothing below an object's name.

**Fix.** There is none yet. The mirror should check that what it has copied is listed, and name what is not.

**Cost.** Such objects must be fetched by name.

**Test.** `keys_that_minio_does_not_list_are_filled_in_or_named`.
