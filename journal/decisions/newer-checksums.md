# The five checksums that S3 added after CRC64NVME

**Problem.** The models of botocore 1.45.16 and the JavaScript SDK 3.1184.0 have SHA512, MD5, XXHASH64, XXHASH3 and XXHASH128. Each got 501.

**Choice.** They join the table of algorithms, by `sha2`, `s3s`'s MD5 and `xxhash-rust`, all of which were dependencies already. In uploads in parts they are composite only, as in S3.
`s3s` 0.14 does not know them in a completion's list, so that list is now read with its XML reader alone.

A value's row stores its algorithm's index, and a server of level 12 answers 500 for an index that it does not know. So there were two options until level 13:

- Verify the checksum and drop it. The put would succeed, but a later read would lack a checksum that its writer was shown, and an upload in parts could not be completed.
- Refuse it with 501, as before, and name `cluster upgrade`. This was chosen.

The JavaScript SDK presigns a PUT with the checksum of an empty body. That value was ignored for CRCs, and is now for xxHashes too, since neither binds a URL to one body.

**Tests.** `the_javascript_sdk_uses_each_of_its_checksums`, `the_newer_checksums_are_verified_and_come_back_from_a_backup` and `the_newer_checksums_wait_until_every_server_can_read_them`.
