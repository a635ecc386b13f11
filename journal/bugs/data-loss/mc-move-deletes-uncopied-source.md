# `mc mv` deleted an object whose copy had failed

**How it showed.** The servers' disks stalled while `mc mv` renamed an object. The copy failed after 8 s. `mc` then deleted the source and reported success, so the value was under neither key.

**Cause.** As in S3, a copy that takes over 5 s gets the status 200 early, and its failure comes as an `Error` element. MinIO's library decodes whatever element comes as the result, and ignores the fields that it does not know.
It does so even if the connection is cut after that element. The AWS CLI, rclone, s3cmd and s3fs notice the failure.

**Fix.** The element also has a `LastModified`, which is a field of the result, with a value that is no time. A client that takes it for a result cannot parse it, and fails.
Cutting the connection without any element is safe too, but then no client could tell a failed condition from an outage.

**Cost.** For such a copy `mc` and rclone report a time that they cannot parse, "the copy failed", and not the reason.

**Test.** `mc_keeps_the_source_of_a_move_whose_copy_fails_late`.
