# The core of ceph/s3-tests

**What holds now.** [The manual](../../docs/s3.md#cephs3-tests) says how many tests pass. This is how they ran, and why the other core tests do not.

The core tests were chosen by name beforehand. A test that skips itself counts as not passed. The suite is not part of this
repository. It ran with no retries, against two sets of one server, through the second. All its
users had the same key.

| core tests that do not pass (without `test_`) | why |
|---|---|
| `bucket_create_exists_nonowner`, `object_copy_not_owned_bucket`, `object_copy_not_owned_object_bucket`, `list_multipart_upload_owner` | They need a second account. Keys can be limited to buckets, but own nothing. |
| `100_continue`, `object_anon_put_write_access` | They let anyone write, with `public-read-write`. |
| `object_raw_authenticated`, its `_bucket_gone` and `_object_gone`, and four of `object_raw_get_x_amz_expires_*` | They first make an object `public-read` in a bucket that does not open it, which gets 501. |
| `list_buckets_anonymous`, `object_delete_key_bucket_gone` | An unsigned request gets 403, where they expect an empty list and a 404. |
| `bucket_create_bad_authorization_empty` and `_none`, `object_create_bad_authorization_empty` and `_none`, `object_create_bad_contentlength_none` | boto3 restores the header that they remove or empty, so the request is valid. |
| `delete_object_if_match`, `delete_object_current_if_match` | `If-Match` on a key that holds nothing gets 404, so that of several racing deletes only one succeeds. They expect 204. |
| `bucket_get_location` | As in S3, the location of `us-east-1` is empty. It expects the name. |
| `object_read_unreadable` | Its key is valid UTF-8, so it gets 404. It expects 400. |
| `object_set_get_unicode_metadata` | Metadata comes back byte for byte. boto3 sends it as UTF-8 and reads it as Latin-1. |

Of the 40 tests of forms, 29 pass. Seven others first let anyone write, and four need encryption. The last run had eight workers, beside which
`list_buckets_paginated` sees the others' buckets. It passed alone, and is counted so.
The last release passed 403 in the same way. That included seven tests of forms which expect a 403, since it gave that to every form. So forms have added 22, and no test was lost.
