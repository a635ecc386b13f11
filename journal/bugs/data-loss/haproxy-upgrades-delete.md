# HAProxy answered a DELETE with 101

**How it showed.** A model that tested guards and bad input found it. `curl --http2 -X DELETE` left the object there.

**Cause.** The handover by HTTP/2 took `Upgrade` for the start of a tunnel.

**Fix.** HAProxy removes that header.

**Cost.** None.

**Test.** `odd_requests_do_what_they_say_and_harm_no_other_write`.
