# Ignoring what S3 ignores

**What holds now.** A query parameter or an `x-amz-*` header that means nothing to S3 is ignored. One that asks for a feature of S3 that we lack gets 501.
An `x-amz-*` parameter counts as a header. [The compatibility page](../../docs/s3.md#parameters-and-headers) has the rules.

## The problem

[The first front end](s3-front-end.md) refused whatever it did not know, so that `DELETE /bucket?somethingNew` could not delete a bucket, and a
request for encryption could not be dropped. But real programs rely on S3's tolerance:

| program | what it added | what happened |
|---|---|---|
| hls.js, CDNs | `CMCD=…`, tokens, `X-Amz-Cf-Id` | 403 or 501 on a public object |
| the JavaScript and Go SDKs | `x-amz-checksum-mode` in a presigned URL | 501 |
| `mc mirror -a` | `metadata=true` on a listing | It copied nothing. |
| `mc ilm` | `withUpdatedAt=true` | 501 |
| s3fs-fuse | metadata on each copied part | It could not rename a file of 40 MB. |
| minio-go 7.4 with trailing checksums | `x-amz-checksum-algorithm` on a PUT | 501 |

## Options

| option | verdict |
|---|---|
| Add each program's extras to the lists of what is allowed | A CDN's token can have any name, so no list is complete. |
| Ignore all that we do not know | A request for encryption or for an object lock would succeed without it. |
| List S3's own subresources and feature headers, refuse those that we lack, and ignore the rest | Chosen. |

The risk is that S3 gains a feature and the lists do not. For parameters, a second rule covers that: S3 names each operation by a parameter
without a value, so a write with an unknown one is still refused. Headers have no such pattern. They are listed by family, such as `x-amz-object-`
and `x-amz-checksum-`, and a new family would be ignored until it is added.

Ignored parameters are set apart when the query is parsed, and only the check of a signature sees them. So authorisation, our routing and that of
`s3s` cannot disagree about one. Headers in the query are restored before authorisation, so `?x-amz-copy-source=…` needs the right to read its source.

With these changes and those to policies and lifecycle rules, 317 of the 883 tests of ceph/s3-tests pass. Five of them are new, and none was lost.
The core stayed at 254 of 282, measured before and after in the same way.

## Surprises

- The JavaScript SDK puts `x-amz-checksum-crc32=AAAAAA==` in every presigned PUT. That is the checksum of an empty body, so treating it as a header
  would refuse every real upload. We drop a CRC in the query if it is that of an empty body, and verify [any other checksum](../bugs/security/url-for-empty-body-took-any.md).
- CloudFront's signed URLs have a parameter `Signature`, which we took for Signature Version 2. We now look for `AWSAccessKeyId`.
- We first kept `x-amz-checksum-algorithm` among the headers to refuse on a PUT, and `mc` passed. A later minio-go did not.
- `mc mirror -a` between two whole aliases turned a policy that opened `live/` into one that opened the bucket. It is `mc` that writes the wider
  policy, so [the guide](../../docs/from-minio.md) warns of it.
