# An idle server refused a burst of old values

**Found by** a model, as a tester.

**How it showed.** At 50 Mbit/s, 4 of 10 values of 1 MiB that were read at once got `SlowDown`. With `f2a1a64e` all were served, in 1.9 s.

**Cause.** Reads of old values had since been held to what the link carries in 500 ms, but could still queue for only 250 ms. So any burst of over 750 ms was an overload.

**Fix.** Where the link sets that limit, a read may queue for 2 s. It costs the links nothing meanwhile. Once one has been shed, others wait for 25 ms, as before.

**Cost.** The first refusals of a real overload come 2 s later.

**Test.** `a_burst_of_old_values_only_waits`.
