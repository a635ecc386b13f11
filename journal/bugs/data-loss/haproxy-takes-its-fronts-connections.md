# On a wildcard address, HAProxy dropped encoders for 30 s after its front ended

**Found by** a model that tested the balancers.

**How it showed.** ffmpeg lost 27 segments of 36. Without `shardwright` on HAProxy's machine, each start and reload did the same.

**Cause.** The front had HAProxy's port, on another loopback address. With the front gone, HAProxy's own wildcard took those connections and closed them. No attempt had failed, so none went to the backup.

**Fix.** The front has a port of its own, from 61000 to 64999, which follows from HAProxy's address.

**Cost.** No other program may have that port on a wildcard address.

**Tests.** “haproxy carries and repeats a write itself if its front does not start” (since removed or renamed) and “haproxy keeps pipelined writes for a front that is still starting” (since removed or renamed).
