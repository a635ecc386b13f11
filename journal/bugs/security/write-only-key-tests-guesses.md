# A key that could only write could test guesses at a value

**How it showed.** A temporary key with only `PutObject` sent `If-None-Match` with the MD5 of a guess, and got 412 when that was right. It was found before its release.

**Cause.** A write with `If-Match` needed `GetObject`, for this very reason. S3 takes only `*` in a write's `If-None-Match`, but we take tags too.

**Fix.** Any condition that names an ETag needs `GetObject`. `If-None-Match: *` does not, as in S3.

**Test.** `a_key_that_only_writes_cannot_test_a_guess_at_a_value`.
