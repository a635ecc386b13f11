# Looking again at a key destroyed the copy that the mirror had spared

**Found by** a model that tested the operator's tools, with MinIO.

| how it showed | cause |
|---|---|
| `--start-over` said that a newer playlist was left as it is. It then replaced it, deleted segments that only the copy had, and exited with 0. | An earlier run had been killed, so those keys counted as unanswered. Such a key was replaced whenever it differed. |
| A new mirror that was killed and run again overwrote newer objects. | The same. After a crash, the key of every recent line counts as unanswered. |
| A running mirror deleted a newer object when the source's stale value expired. | The expiry's own task kept it, but the listing's task was still being retried, and did not. |
| The same, if the value expired while the mirror was stopped, behind thousands of other lines. The model that tested the fix found that. | The listing ended before that line was read. It now lasts until the log's end has been reached. |

**Fix.** A second look keeps what a listing would keep: objects that differ until the first listing is complete, and extra ones while the bucket `keeps_extra`. One place now decides whether a task may delete. That also covers a key with no room beside another, which was deleted whatever its task said.

That holds only for a key which no client has written since the mirror began or started over. The first fix had no such note, and the model that tested it found a late put of a deleted key left in the copy for good.

Forgetting the unanswered keys at `--start-over` would have cured only the first row, and would leave a late write unnamed.

**Cost.** A new mirror names no position until it has once read the log to its end.

**Tests.** Those in `tests/cluster/mirror/unanswered.rs` and `expiry.rs`.
