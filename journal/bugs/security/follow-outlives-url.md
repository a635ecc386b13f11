# A follower of the log outlived its presigned URL

**How it showed.** Long after a presigned URL had expired, a `follow` that had been opened with it still got new lines.

**Cause.** The stream checked its key again for each page, but not its URL's expiry.

**Fix.** It checks both, after reading each page and every second while it waits. That also covers a long read of the log without `follow`.
A download or an upload that began in time still runs to its end, as in S3.

**Cost.** None.

**Test.** `a_follower_gets_no_line_that_is_written_after_its_url_has_expired`.
