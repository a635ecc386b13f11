# Servers that probed their links together found no rate

**How it showed.** `a_returning_server_has_its_links_rate…` failed on seed 0 of 14 tried. Ten seconds after five servers had started behind links of 80 Mbit/s, two had measured nothing, so their peers had no rate to remember for them.

**Cause.** A probe counts if its replies take three round trips. It took the latest round trip, which had itself queued behind another server's probe. So it doubled its window until it timed out, and filled links for six seconds, which misled the next probe.
The fault was old. A change in timing only moved this seed onto it.

**Fix.** It takes the round trip without queues, as admission does. The test is unchanged.
