# A lookup waited for a stalled disk, since it asked only one other voter

**How it showed.** `a_lookup_does_not_wait_for_a_relay_that_has_stalled` failed in 2 of 1,500 seeds, `3:434` and `3:516`. The lookups took 274 and 303 ms, where the limit is 250.

**Cause.** A subscriber whose relay was 50 ms late asked one other voter, and then nobody until its timeout of 500 ms. In those seeds that voter's disk had just stalled, for 246 and 367 ms, and its answer came as the stall ended.
The leader could have answered throughout. On a set of three that is a second fault, but on a set of 25 two starved machines are ordinary.

**Fix.** A third voter is asked after 150 ms, and a fourth after 350. The leader comes last, which on a set of three is third. These times grow with the usual wait, as the first always did.

**Cost.** While no voter can answer, as in an election, a subscriber sends four requests in its first half second, where it sent two. It has only one batch of lookups under way.

**Tests.** All 1,500 seeds pass, with their disk stalls. `a_lookup_does_not_wait_for_a_second_voter_that_has_stalled_too` holds up both followers.
