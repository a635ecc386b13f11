# A URL that was signed for the SHA of an empty body took any body

**How it showed.** By reading, and then in a test. A service that names objects by their hashes presigns each PUT with `x-amz-checksum-sha256`. Whoever asked it for the URL of an empty file could store anything there.

**Cause.** The JavaScript SDK puts the CRC32 of an empty body [into every presigned PUT](../../decisions/ignoring-parameters.md#surprises), so that value is ignored. It was ignored for every algorithm.

**Fix.** Only a CRC is. That gives an attacker nothing, since a body can be made to have any CRC.

**Cost.** A program that asks that SDK for a SHA, and presigns without the body or its hash, now has its uploads refused with `BadDigest`.

**Test.** `headers_in_a_presigned_query_work_as_headers`.

**Tried against it.** Presigned PUTs of the JavaScript SDK work by default and with CRC32 or CRC32C, and those of boto3 by default and with SHA-256. The JavaScript SDK's with SHA-1 or SHA-256 and no body get 400, as the cost says.
