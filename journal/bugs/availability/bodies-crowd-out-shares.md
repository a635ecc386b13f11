# After a short overload by boto3, a cluster stored next to nothing

**Found by** a model, as a tester, on real servers.

**How it showed.** boto3 offered five servers with links of 100 Mbit/s twice their peak for 20 s, in values of 1 MB. They stored 0 to 2 of 23 MB/s, also 50 s later at half the peak, and failed a third of an encoder's segments.

**Cause.** Bodies were invited at once unless there was a line, but they crowded the inbound link, and so arrived too slowly to form one. Where a line did form, it stood still and so refused nobody, and clients sent their bodies unasked after a second.

**Fix.** A body is invited only when the inbound link has time for it, as a fragment is asked for. In an overload, a client that asks is answered within 750 ms, even at its last attempt. [The decision](../../decisions/escaped-work.md) has the figures.

**Cost.** In an overload, an SDK's last attempt may be refused where it used to wait.

**Test.** `sdks_that_offer_twice_the_peak_have_most_of_it_stored` in `sim/src/scenarios/bodies.rs`.
