# Cached values, listings and single deletes escaped admission

**Found by** a model, with `benchmarks/overload`.

**How it showed.** At twice the peak of reads of cached values nothing was refused, an encoder's segments took 5 s, and the backlog took 68 s. Twice the peak of empty values with keys of 800 bytes changed the leader 11 times, though those links were also [not paced](slowest-links-were-not-measured.md).

**Cause.** Only a fetch had a permit, and a cached value needs none. A listing did not pass the link's queue. A record counted against the leader's link only if it was a batch's, or had 1,024 bytes.

**Fix.** Each piece of an answer has a permit while it waits for a paced link, and a new read is shed while those are used up. A listing waits for the link. Every write without a value takes a permit for the log. A value's short record still takes none: [that lost segments](../../decisions/permits.md#what-a-tester-found).

**Cost.** Behind a paced link, a cached value can now get `SlowDown`: once one credential has about 20 downloads of old values waiting for 50 Mbit/s, or 400 for 1 Gbit/s, and twice as many of new ones.

**Tests.** `twice_the_peak_queues_in_no_link_and_leaves_nothing_behind` and `clients_that_stall_hold_no_permits`.
