# One bucket's CORS rule took every server out of nginx

**How it showed.** A bucket's admin stored a rule with 1,990 exposed headers. Twenty anonymous requests a second then made most of everybody's requests through nginx fail.

**Cause.** The answer's head overflowed nginx's buffer of 64 KiB. nginx counts that as a failure of the server, tries the next, and so left them all out.

**Fix.** A rule may expose 4 KiB of headers, and its methods are named once each. A larger rule that is stored already exposes only as many as fit. The rest of a head is at most 8 KiB from the object, and what it repeats of
a request of 32 KiB.

**Cost.** Larger rules get 400.

**Test.** `no_cors_rule_makes_a_head_that_overflows_a_proxys_buffer`.

**Tried against it.** Fifteen other ways to make nginx blame a server, such as refused bodies of 24 MiB, 400 headers, malformed names and values, and long overrides of the answer's headers. None did.
