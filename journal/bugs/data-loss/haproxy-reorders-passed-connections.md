# HAProxy's front took a burst of one key's writes out of order

**Found by** the model that mended [reloads](reload-makes-two-fronts.md), whose new test failed.

**How it showed.** 29 versions of a playlist were sent at once, each on a new connection that HAProxy passed to its own front. In three bursts of four some changed places, and in one an older version stayed.

**Cause.** HAProxy connects in order, but sends each request a little later, and the front went by those bytes.

**Fix.** HAProxy connects only once it has a request. So that front keeps a new connection's place until its first request has come, for 2 s at most.

**Cost.** A program on HAProxy's machine that connects to that front and stays silent delays writes by 2 s.

**Test.** “haproxys front takes first requests in the order of their connections” (since removed or renamed).
