# A subscriber behind a slow link never got a large reply

**Found by** a model, by reading, as the sibling of [a snapshot's bug](snapshot-over-a-slow-link-never-ends.md). The simulator then showed it on all of ten seeds. It has not been tried on real servers.

**How it showed.** A subscriber's state stood still once a reply of its relay needed over 4 s on the link. A page of the pack table or of the catalog can have megabytes. Listings had the same limit.

**Cause.** A request was given up after its timeout, which doubled only up to 4 s, and repeated. Each reply crossed the link all the same, and was thrown away.

**Fix.** A late reply counts, even from a relay that has since been left. A request is given up only when a probe that was sent behind it has been answered.
The relay is still suspected, since it may be frozen, but only at the first, second, fourth and so on of the timeouts: each change of relay puts one more copy on the link.

**Cost.** A lost request is repeated one round trip later, or one timeout later if the probe is lost too.

**Test.** `a_subscriber_takes_a_reply_that_comes_late_over_a_slow_link`.
