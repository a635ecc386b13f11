# A front that is killed loses its spool

**Found by** a model that gathered what this journal admits.

**How it showed.** The segments that it held in an outage were missing. None was acknowledged, but an encoder does not look.

**Cause.** The spool was only in memory.

**Fix.** A front stores its spool before any end that it can catch: SIGTERM, SIGINT, SIGHUP or a panic. For the others, an encoder's write that has been whole for 0.1 s is put in a file, or at once if no server is healthy. The next front on that address begins those writes before it accepts a connection.

| question | choice |
|---|---|
| Every write, or only those that wait? | Only those. A write that is stored promptly costs no system call more. One that is younger than 0.1 s is usually at a server already. |
| What keeps a found write from happening twice? | Each id that it gets is appended to its file, and the next front uses the last. That is not waited for, so a kill just after an attempt has begun can leave a second version with the same bytes. |
| What keeps it from undoing an acknowledged write? | Its file is removed before its key is freed. Writes through other fronts are not ordered with it, as if its own had been paused. |
| Are the files synced? | No, so a removed file can be back after a crash. Files of an earlier boot are therefore dropped, and logged as `upload_failed`. |
| Where are they? | Beside `cluster.json`, or in the unit's state directory. A directory in the user's home would hand one cluster's writes to another with the same addresses. |

**Cost.** In an outage each write is written to a file once, and its key is freed only when that is gone. Tokens lie in a directory that only the front's user can read. After a panic, the front works for a while beside a broken invariant.

**What is left.** A machine that fails loses the spool, which is the expected failure `a_spooled_segment_outlives_its_fronts_machine`. Syncing the files would cover a reboot, but each removal would then keep a playlist waiting for the disk; we did not try it. A killed front that has no directory loses its spool too. Uploads that were still arriving are lost, and ffmpeg stops when it cannot connect. A second encoder with its own front covers all that.

**Tests.** `tests/cluster/front/kills.rs`, `a_front_whose_terminal_closes_stores_its_spool_first` and `a_process_that_outlives_a_panic_is_told_of_it`. We know no request that makes a real front panic.
