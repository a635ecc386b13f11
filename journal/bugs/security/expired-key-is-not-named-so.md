# An expired temporary key did not get `ExpiredToken`

**Found by** a model, as a tester.

**How it showed.** It got 403 `AccessDenied`, whereas SDKs renew a key on S3's 400 `ExpiredToken`.

**Cause.** It shared the refusal of tokens and presigned URLs.

**Fix.** It gets S3's answer.

**Cost.** A program that waits for the 403 must take this 400 too.

**Test.** `an_expired_one_is_called_so_and_a_restore_gets_none`.
