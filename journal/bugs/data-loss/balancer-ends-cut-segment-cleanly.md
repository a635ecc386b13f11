# A cut segment ended cleanly through a balancer

**How it showed.** A model that tested live video found it. An HTTP/1.0 viewer got 200 and a third of a segment, and a cache kept that for an hour.

**Cause.** HTTP/1.0 ends a body by closing its connection, and neither balancer resets it. nginx also consumed `X-Accel-Buffering`.

**Fix.** Both make such a read conditional, so that it gets only stored values. nginx passes the header on.

**Cost.** An HTTP/1.0 viewer gets no segment before it is whole.

**Test.** `a_viewer_in_http_1_0_gets_only_stored_values`.
