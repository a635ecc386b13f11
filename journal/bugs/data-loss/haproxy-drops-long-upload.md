# HAProxy dropped an upload that lasted over a minute

**How it showed.** A model that tested live video found it. A steady upload got 408 after 60 s.

**Cause.** `wait-for-body` refuses a request when its time is up.

**Fix.** That time is 24 days, nearly the most that HAProxy allows. `timeout client` ends an upload that has stalled.

**Cost.** A slow client can keep its buffer for longer.

**Test.** “haproxy takes an upload that lasts over a minute” (since removed or renamed).
