# `bucket open --prefix` left all of a public bucket open

**How it showed.** By reading, and then on a real server. On a bucket with the ACL `public-read`, `bucket open video --prefix live/` succeeded, and said that anyone may read `video/live/*`. Its help promises only those keys, and no listing. But anyone could
still read every key, and list them.

**Cause.** A bucket can be opened in two ways. `close` undid both, and `open` replaced only the policy.

**Fix.** Once the policy is stored, `open` makes the ACL private. So does the library's `open_bucket`.

**Cost.** One more request.

**Test.** `opening_a_prefix_of_a_public_bucket_closes_the_rest`.
