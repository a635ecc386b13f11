# A relay that was refusing one lane passed its probes

**How it showed.** With Raft's ticks shifted, `a_search_passes_over_a_relay_that_has_twice_had_to_be_left` failed in one seed. The subscriber took 12 s to leave a relay whose background lane was cut, and so did not count that as leaving it soon after a return.

**The cause.** The 12 s are five polls that timed out in a row. After each, the relay was probed on both lanes, but only the ordering lane's answer was looked at. A call that failed at once on the other lane counted as answered.

**The fix.** Both answers must come from the relay. It costs nothing.
