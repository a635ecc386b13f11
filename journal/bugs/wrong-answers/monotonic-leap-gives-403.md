# A leap of the monotonic clock got good requests refused

**How it showed.** One server's monotonic clock leapt an hour ahead. For about two rounds of pings it answered signed requests with 403 `RequestTimeTooSkewed`, and took tokens for expired. Clients do not retry a 403.

**Cause.** Peers' readings are kept as offsets from the monotonic clock, so all of them leapt with it. The first new pings did not help: they echo a moment before the leap, so they seem an hour old, and agree with the old readings.

**Fix.** A leap looks like a silence. If no reading has come for over 3 s, none of that time counts towards the lower bound, until new readings narrow it again. Signatures then get the benefit of the doubt, and a token that ends within it gets 503.

We first meant to detect the leap by comparing the server's two clocks. But Linux derives the time of day from the same counter, so both may leap together. For the same reason a server's own time of day now refines only bounds that are within 3 s.

**Cost.** After a pause of over 3 s, the `Date` of answers is that much behind for about two pings. A 5xx is dated by the upper bound, so that SDKs do not set their clocks by a server that has been cut off for long.

**Tests.** `a_leap_of_one_servers_clocks_gets_no_good_request_refused`, `the_time_stays_within_its_bounds_through_a_leap_and_is_exact_after_two_rounds`.
