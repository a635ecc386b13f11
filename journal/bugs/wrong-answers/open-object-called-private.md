# Just after a bucket was opened, another server could call its objects private

**How it showed.** By reading, and then in a test. A bucket was made `public-read` through one server. Through another, GetObjectAcl still said that an object was private, PutObjectAcl agreed to make it so,
and a PUT with `x-amz-acl: private` got 200, though anybody could read what it stored. That lasted until the server heard of the change, normally a fraction of a second.

**Cause.** All three used the server's own copy of the configuration. The check of `x-amz-acl` brought that up to date only if it was about to refuse.

**Fix.** They read the bucket's configuration linearizably.

**Cost.** A request with `x-amz-acl` waits for one more read of the log's end, which it shares with other reads. Some programs send that header with every PUT.

**Test.** `a_server_that_has_not_heard_of_a_buckets_opening_calls_none_of_its_objects_private`.

**Tried against it.** Presigned PUTs of the JavaScript SDK with the ACL `private`, which now take the new path, still work.
