# The ACL `public-read` opened every object

**Who found it.** A model that audited the documented limits.

**How it showed.** In S3 this ACL lets anyone list a bucket. Here it also let anyone read every object, even one that had been put as `private`. `rclone copy --s3-acl public-read` to a new bucket so opened all that was put there later.

**Cause.** Objects have no ACLs of their own, and the bucket's stood in for them.

**Fix.** The ACL has a third state, which opens only the listing. A bucket that is open stays so until it is made private, also if a tool sets the same ACL again, and a backup restores it so.
Below level 12 that state cannot be stored, and the request is refused unless the bucket is open already.

| option | why not |
|---|---|
| Change what the stored flag means. | An upgrade would cut off viewers. |
| Give each object an ACL. | Every way of reading would have to check it, and copies, rewinds, backups and the mirror to carry it. S3 itself turns them off in new buckets. |

**Cost.** A program that opens objects with this ACL needs `bucket open` or a policy. Until then its readers get 403, and its puts with `public-read` get 501 and that advice.

**Test.** `the_acl_public_read_opens_the_listing_and_no_object`, `below_level_12_the_acl_opens_no_bucket_and_leaves_an_open_one_open`, `each_acl_comes_back_as_it_was`.
