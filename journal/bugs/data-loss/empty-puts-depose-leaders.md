# A flood of empty values with long keys deposed leaders on slow links

**Found by** a model, with `benchmarks/overload --kinds put-0 --mbit 8`.

**How it showed.** At twice the peak from boto3, nothing was stored from the ninth second on. There were 13 elections, and an encoder lost 33 of 35 segments.

**Cause.** Records of values under 1 KiB had been freed of [their permits](../../decisions/permits.md#what-a-tester-found), because they had waited behind batch deletes. That left them to the limiter, whose floor is 256 requests.
Those of five gateways, with keys of 800 bytes, are over 4 s of the leader's link.

**Fix.** Values' records have a window of their own, which no delete enters. A short one takes a permit too, if the limiters' floors would let in over a second's worth.

**Cost.** Such puts can wait for up to 4 s, as long ones could.

**Test.** `twice_the_peak_queues_in_no_link_and_leaves_nothing_behind`, with empty puts.
