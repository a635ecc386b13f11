# On a wildcard address, HAProxy dropped encoders for 30 s after its front ended

**Found by** a model that tested the balancers.

**How it showed.** ffmpeg lost 27 segments of 36. Without `shardwright` on HAProxy's machine, each start and reload did the same.

**Cause.** The front had HAProxy's port, on another loopback address. With the front gone, HAProxy's own wildcard took those connections and closed them. No attempt had failed, so none went to the backup.

**Fix.** The front has a port of its own, from 61000 to 64999, which follows from HAProxy's address.

**Cost.** No other program may have that port on a wildcard address.

**Tests.** `haproxy_carries_and_repeats_a_write_itself_if_its_front_does_not_start` and `haproxy_keeps_pipelined_writes_for_a_front_that_is_still_starting`.
