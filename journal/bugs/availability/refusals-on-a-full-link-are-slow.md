# Refusals on a full link were slow

**How it showed.** In seed `3:1` of `once_a_gateway_is_overloaded_it_refuses_quickly_and_afterwards_not_at_all`, 501 of 1,883 refusals took over 100 ms. At most one in twenty may. The link carried half of the flood, and its rate was unknown.

**Cause.** One quick batch raised the gateway's limit from 9 MiB to 32. The flood took 0.9 s to reach that, and nothing was shed meanwhile, so the gateway took the overload to be over. The next 500 writes each queued for the full 250 ms.
We had suspected [the rule for late covers](../../decisions/late-covers.md). It only gave that seed another course: one seed of 60 failed with it, and another one without.

**Fix.** An overload lasts for as long as the bytes in flight keep reaching new heights (`admission/limiter.rs`). A steady load stops doing so within a round.

**Cost.** If the load keeps growing after a refusal, a burst may queue for only 25 ms until it has stopped.

**Its tests** are that scenario, with its limits and seeds unchanged, and `an_overload_lasts_while_ever_more_is_in_flight_and_no_longer`.
