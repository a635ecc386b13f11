# A copy read the wrong key, and a listing missed keys

**How it showed.** With `a b` and `a+b` in a bucket, `s5cmd mv` of the first copied the second, deleted the first, and succeeded. Under the prefix `10:00+01:00/`, the Java SDK 1 listed two keys of five.

**Cause.** S3 reads a `+` in `x-amz-copy-source` as a space, and we read a plus. And ListObjects echoed its `Prefix` unencoded, because boto3 does not decode it. The Java SDK does, and asks for the next page with the result.

**Fix.** The plus is a space. The prefix is encoded whenever decoding would change it. Always encoding it is what S3 does, but boto3 would then show every prefix with a colon or a space encoded, and a test of ceph/s3-tests would fail.

We then sent fourteen names, each a misreading of another, through every field of the four listings and both kinds of copy. That found one more fault: XML had control characters as they were, and now has references, as in S3.

**Not changed.** S3 also reads a `+` in the path as a space. Encoders have written keys with a plain `+` here, and would no longer find them. No signing client can be misled, since its signature would not match.

**Tests.** `tests/cluster/answers/keys.rs`.
