# Looking again at a key destroyed the copy that the mirror had spared

**Found by** a model that tested the operator's tools, with MinIO.

| how it showed | cause |
|---|---|
| `--start-over` said that a newer playlist was left as it is. It then replaced it, deleted segments that only the copy had, and exited with 0. | An earlier run had been killed, so those keys counted as unanswered. Such a key was replaced whenever it differed. |
| A new mirror that was killed and run again overwrote newer objects. | The same. After a crash, the key of every recent line counts as unanswered. |
| A running mirror deleted a newer object when the source's stale value expired. | The expiry's own task kept it, but the listing's task was still being retried, and did not. |

**Fix.** A second look keeps what a listing would keep: objects that differ until the first listing is complete, and extra ones while the bucket `keeps_extra`. One place now decides whether a task may delete. That also covers a key with no room beside another, which was deleted whatever its task said.

Forgetting the unanswered keys at `--start-over` would have cured only the first row, and would leave a late write unnamed.

**Cost.** In a copy that keeps extra objects, a put that another store carries out over 30 s late, after its key was deleted, stays until `--delete-extra`. Nothing tells it from an object that only the copy has.

**Tests.** `starting_over_keeps_the_lost_writes_of_keys_that_were_once_unanswered` and `the_expiry_of_a_stale_value_leaves_the_newer_one_that_a_running_mirror_keeps_trying`.
