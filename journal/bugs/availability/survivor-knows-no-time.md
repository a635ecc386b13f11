# A restarted survivor of a set with no majority knew no time

**Found by** a model, as a tester, on real servers. It is fixed from level 14. No release had it: it came with the rule that the time is unknown until F+1 clocks have been heard.

**How it showed.** Two servers of a second set of three were killed, and the third was restarted. It answered 503 after 8 s to every token with an expiry, temporary key and presigned URL, and to ListBuckets and ListParts. The voters were all up.

**Cause.** A server took the time only from its own set's clocks.

**Fix.** While those cannot tell it, a subscriber asks its relay four times a second (`core/src/clocks/borrowed.rs`). The round trip widens the bounds. An answer counts for 3 s, and not after a sign of suspension. Nothing is deleted or dated by it.

**Cost.** Those requests. No message of level 13 carries the voters' time, so until the raise such a server still refuses. It fails `health`, so a front or a balancer avoids it.

**Tests.** `a_survivor_of_a_lost_set_takes_the_time_from_the_voters_after_a_restart`, the expected failure `a_survivor_of_a_lost_set_knows_the_time_at_level_13`, and `a_borrowed_time_allows_for_its_trip_and_does_not_outlast_a_leap_or_a_suspension`.
