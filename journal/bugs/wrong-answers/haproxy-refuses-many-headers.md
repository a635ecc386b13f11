# Behind HAProxy, an object with many headers could not be read

**How it showed.** An object with 200 `x-amz-meta-*` headers got 502 through the printed HAProxy configuration, and a PUT of one got 400. The servers allow 356.

**Cause.** HAProxy takes 101 headers by default.

**Fix.** The configuration allows 512.

**Cost.** It must be printed again.

**Test.** `signed_requests_pass_unchanged_over_https`.
