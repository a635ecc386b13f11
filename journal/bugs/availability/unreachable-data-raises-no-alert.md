# The alert for unreachable data could not fire

**Found by** a model that tested the manual.

**How it showed.** With two of a set's three servers down, its values got 503, but `set_unreachable_packs` stayed at 0.

**Cause.** A server counted only the packs that it had failed to repair, and the survivor lacked none.

**Fix.** The metric also counts the packs whose floors need more servers than answer.

**Cost.** While a set has no majority, each scrape looks at up to 65,536 packs.

**Test.** `the_survivor_of_a_set_counts_the_packs_that_are_out_of_reach`, with real servers.
