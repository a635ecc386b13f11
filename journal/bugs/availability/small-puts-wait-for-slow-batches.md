# A small put waits 60 ms for company beside a slow batch

**Open.**

**Found by** a model, as a tester. It came with [the rule that counts batches in flight](../../decisions/packs-in-flight.md).

**How it shows.** At 50 Mbit/s, a put of 100 bytes just after one of 1 MB takes 122 ms in the simulator, and 6 alone. Half of that is `pack_wait_ms`. The rest is the link's backlog.

**Cause.** A write waits for two others, or for the batch in flight to end. That batch's time says nothing of how long a small one would take.

**A fix** is to wait only as long as the gateway usually takes to order a batch, for each batch in flight. That put then takes 83 ms. It is [left out, since a scenario fails with it](../../decisions/packs-by-size.md#what-is-left-out).

**Test.** `a_small_put_does_not_wait_for_company_beside_a_slow_batch`, an expected failure.
