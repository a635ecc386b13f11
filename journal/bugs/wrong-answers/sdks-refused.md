# Some SDKs' requests were refused, or their answers lacked a field

Each was found with one client, and mended for its kind.

| found | the kind | now |
|---|---|---|
| The Java SDK 2 could not ask for two attributes | Any repeated header got 400 | Lists and metadata are joined on arrival, which leaves the signature valid. Other headers may repeat one value. |
| The CRT client could not download an empty object | Ranges and parts of empty and plain objects | A 416 has `ActualObjectSize` and `RangeRequested`. Part 1 of a plain object is a 206 with its checksum. The last bytes of an empty object are a 200. |
| Old SDKs name a completion's root `CompletedMultipartUpload` | Roots that are named after a type | Three such names are taken. |
| Terraform waited for a header of the lifecycle answer | | Its value is stored, and read back. |
| A copy onto itself with only a storage class got 400 | | It is taken. |
| | Fields that SDKs look for | `Key` and `BucketName` in errors, `ChecksumType` in a copy's result, `x-amz-request-id` always, and `x-amz-bucket-region` also on a refusal. |

**Not changed.** For a part beyond the last, S3 gives 416 `InvalidPartNumber`. ceph/s3-tests demands 400 `InvalidPart` in its core tests, so that stays.

**Tests.** `tests/cluster/answers/sdks.rs`.
