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

Only a spool on disk could outlast those. It would not save the stream, since ffmpeg stops when it cannot connect. A second encoder with its own front does.

**Tried: [a spool in files](../../patches/spool-in-files.patch).** An encoder's write that had waited for 0.1 s went into a file, with each id that it got. The file was removed before its key was freed, and the next front on that address began the files' writes before any other. A write that was stored promptly cost no system call more.
It did its job: in a tester's 32 kills, none of 256 writes was lost, doubled or reordered. But that tester, a model, showed that it undoes acknowledged writes, which is worse than losing unacknowledged ones. So we took it out.

| what it takes | what happened | left to try |
|---|---|---|
| A new front starts while the old one drains, or one file cannot be read. | It served without the files. A later front then put old values back, and deleted a key. | A front that serves without the files must void them. |
| The encoder goes on through another front, and the first is started later. | Its puts and deletes, of any age, replaced acknowledged values. | Send only segments again, with `If-None-Match: *`, which can undo nothing. |
| The directory turns read-only. | Files stayed, and a clean restart put 3 of 5 keys back. | Give a write its id before its file, and send none whose file cannot be renamed. |
| Each removal takes 25 s. | A playlist waited for 50 s, with healthy servers. | Let only the same key wait for a removal. |

Our wrong guess was that a front which is started again is like one that was paused. A paused one keeps its address, so its encoders' later writes cannot pass it.

**Cost.** After a panic, the front works for a while beside a broken invariant.

**Tests.** `a_front_whose_terminal_closes_stores_its_spool_first`, `a_process_that_outlives_a_panic_is_told_of_it`, and the expected failure `a_spooled_segment_outlives_its_front`. We know no request that makes a real front panic.
