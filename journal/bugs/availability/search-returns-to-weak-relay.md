# A subscriber went back early to a relay that it had twice had to leave

**How it showed.** In the simulator, a subscriber returned three times in a minute to a relay that was slow whenever it was used. Each return delayed its requests for under a second.

**Cause.** The growing wait applied only to the planned return. When the relay that stood in faltered for a moment, the search for another could choose the usual one, which seemed well while idle.

**Fix.** While that wait is raised, a search tries the usual relay only after it has failed once, as it does the leader.

**Cost.** If no other voter will do, the search takes a tenth of a second longer.

**Test.** `a_search_passes_over_a_relay_that_has_twice_had_to_be_left`. It first showed in `subscribers_return_ever_less_often_to_a_relay_that_is_slow_whenever_it_is_used`, in the seeds in which the other relay's disk stalls.
