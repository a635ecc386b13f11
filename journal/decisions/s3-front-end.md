# The S3 front end

**What holds now.** Our own code checks signatures, decodes bodies, and serves objects and parts. The library `s3s` parses and
answers only the operations on buckets, after [their XML has been checked](strict-xml.md). Two decisions below were reversed:
unknown parameters are now [ignored, as S3 does](ignoring-parameters.md), and clients' checksums
[are kept](everyday-s3.md#checksums-are-kept-only-if-they-were-sent).

**Problem.** S3's protocol is large, and a library should do most of it. But the front end also guards the data, must take
any body in bounded memory, and touches every byte.

All figures are from one 32-core Xeon VM at a load average of 20 to 65. They are
single short runs, good for rough proportions only.

## How much to leave to s3s

The plan was to let `s3s` 0.14.1 do everything, with a guard for each thing that it was known to let through: a
signed-chunk PUT with its body removed, unsigned `x-amz-*` headers, wrong checksums, and signature version 2.
Reading its source turned up more:

- It refuses a request without `x-amz-content-sha256`, and checks only the canonical form of a query. curl 7.88
  sends no such header and signs the query as typed. The log must work with curl, so we needed a verifier anyway.
- It holds each aws-chunked chunk whole in memory, at a size that the client chooses, up to 4 GiB.
- The errors of its body streams have private types, so a forged chunk could be told from a timeout only by
  matching text.
- It derives the signing key again for every request and every chunk, and logs every 404 as an error.
- It ignores parameters that it does not know, so `DELETE /bucket?somethingNew` deletes the bucket.

| option | verdict |
|---|---|
| s3s throughout, with guards and a second verifier for curl | Two verifiers to keep in agreement, and unbounded chunks. Not built, so not timed. |
| No s3s | We would write and maintain S3's XML. |
| Our signatures, bodies and four object operations; s3s for XML, paths, error codes and checksums | Chosen. |

The cost is some 450 lines of security-critical code in `sigv4.rs` and `chunked.rs`. The known holes each have a
test in `tests/http/guards.rs`, and two seeded fuzz tests check that nonsense is answered and that a damaged
request stores the true value or nothing. By hand, boto3 1.45 (five checksums, trailers, presigned URLs), the
AWS CLI 1.46, both of botocore's signers and curl 7.88.1 work. None of those signs chunks, so signed chunks have
met only the tests' own signer.

Wrong guess: that signed headers always come sorted. curl sorts whole `name:value` lines, which puts `a-b`
before `a`, so now they need only be distinct. And `curl -T` 7.88 does not sign the file that it sends; accepting
that would let anyone attach a body to a signed empty PUT, so the error names the header to add.

A body whose hash is not declared must be read before its sender is known. Streaming it to the service would let
a stranger make every server write shares, so it is held in memory, within 64 MiB each and 256 MiB in all.

## MD5

Every byte put is hashed for its ETag. One stream of 1 MiB, best of seven, in two runs:

| library | MB/s |
|---|---|
| `md-5` 0.11 | 519, 508 |
| aws-lc (`aws-lc-sys` 0.48, needs `unsafe`) | 656, 642 |
| `md5-many` 0.1.0-alpha.4 | 738 in one call, 686 in pieces of 65,000 bytes |

We use `md5-many`. It is an alpha, so its version is pinned and a test compares it with `md-5` on the processor
at hand. It can also hash many streams at once in SIMD lanes. That needs uploads to be gathered on one thread,
and has not been tried.

## What a request costs

The server's CPU time, kernel included, with one thread, one connection on loopback, and the tests' service,
which copies each value into a growing vector:

| size | PUT, unsigned body | PUT, signed body | GET |
|---|---|---|---|
| 0 | 14 µs | | 16 µs |
| 64 KiB | 119 µs | 170 µs | 23 µs |
| 1 MiB | 2,134 µs | | 183 µs |

At the rate above, MD5 is about 95 of those 119 µs. 10,000 open connections were all answered, and took 14 KB of
memory each.

## Stored headers

Every voter keeps them, so a byte costs 25. A value with the default type and no metadata stores nothing, and
one with a common type, such as `video/mp4`, three bytes. For the same reason the `x-amz-checksum-*` that SDKs
send with every PUT were at first verified but not kept. [Now they are](everyday-s3.md#checksums-are-kept-only-if-they-were-sent).
