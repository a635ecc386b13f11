# An abort that lacked its key deleted the bucket and all its uploads

**How it showed.** By reading, and then on real servers. `DELETE /bucket/?uploadId=ID`, as a script sends when its variable for the key is empty, got 204 whatever the id was. If the bucket had no objects yet, it was gone, with its configuration and
the acknowledged parts of every pending upload. `?versionId=null` did the same, and an empty part without a key got 200 as a CreateBucket.

**Cause.** On a bucket, the parameters that name an object's operations were taken for a CDN's, and ignored.

**Fix.** They are never ignored, so such a request gets 501 and changes nothing.

**Cost.** None.

**Test.** `a_request_about_an_object_that_lacks_its_key_leaves_the_bucket_alone`.

**Tried against it.** Without a key, an empty `uploadId`, the start and the completion of an upload, the deletion of tags and a copy got 501, and a put of some bytes got 400. The listings of uploads and of versions still work.
