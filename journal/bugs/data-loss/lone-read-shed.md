# A lone read was shed behind the read-ahead of stalled downloads

**What holds now.** Each server lets one new read at a time wait on where it would be shed.

**How it showed.** `stalled_downloads_keep_nobody_waiting_and_then_get_every_byte` got `SlowDown` in 1 of 8 starved runs. With ten runs on one core two did, both while they opened their downloads one by one.

**Cause.** A client counts as fast until its socket is full, so two more packs are fetched for each that stalls. Those fetches share the limiter and the memory with new reads, and try again when they are refused.
A new read was refused after 250 ms in the one queue, or a second in the other. On a slow machine a few packs take longer than that, so a server with one waiting request called itself overloaded.

| option | verdict |
|---|---|
| A limiter of its own for read-ahead | The memory is still shared, and dividing that would slow fast downloads. |
| New reads go first | Under real overload no download that has begun would end. |
| **One new read tries again too** | Chosen. It adds one request to the queue, and nothing to a read that is admitted. |

**Cost.** Under overload, one read on each server may wait for the request timeout before it gets its 503.

**Test.** In the simulator, `a_lone_read_is_not_refused_for_what_is_read_ahead_for_stalled_clients`.

**A second look.** Eight runs of the cluster test at once passed on a machine at a load of 100. Of ten on one core of that machine, two passed, and eight lost their majority during the opening PUT of 24 MiB, before any read. None got `SlowDown`.
