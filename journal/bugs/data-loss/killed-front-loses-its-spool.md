# A front that is killed loses its spool

**Found by** a model that gathered what this journal admits.

**How it showed.** The segments that it held in an outage are missing. None was acknowledged, but an encoder does not look.

**Cause.** The spool is in memory.

**Fix.** A front now stores its spool before any end that it can catch:

| end | the spool |
|---|---|
| SIGTERM or SIGINT | is stored, as it was before. |
| SIGHUP, as when its terminal closes | was lost, and is now stored. Under `nohup` the front runs on. |
| a panic | was lost. Now only that task ends, and the front stores the other writes and exits with 1. |
| a second SIGTERM or SIGINT | is given up, as the operator has asked. |
| SIGKILL, no memory, or a failed machine | is lost. This is open. |

Only a spool on disk could outlast those, and none was tried. It would not save the stream, since ffmpeg stops when it cannot connect. A second encoder with its own front does.

**Cost.** After a panic, the front works for a while beside a broken invariant.

**Tests.** `a_front_whose_terminal_closes_stores_its_spool_first`, `a_process_that_outlives_a_panic_is_told_of_it`, and the expected failure `a_spooled_segment_outlives_its_front`. We know no request that makes a real front panic.
