# Searches for lost values missed those that passed from table to table

**How it showed.** With 4,500 lost versions, whose delete markers were added and removed between pages, one pass of `lost` listed 256. It also missed a part whose upload was completed meanwhile.

The leader's search of the kept shares after `cluster recover` had the same flaw the other way round, and found 4,096 of 4,500. That was worse: if it found nothing else to move, it logged `kept_searched`, and an operator could give up the only copy.

**Cause.** Each page is read from a later state, and the tables were read one after another. A version passes between the current values and the old ones in both directions, so no order of those two is right.

| option | against it |
|---|---|
| Read one snapshot. | Any server may take the next page, and a pass over a large index would hold its files for hours. |
| Read the current values again at the end. | It takes twice as long, and a version can pass back once more. |
| **Read the two tables as one, by key and position.** | Each page looks ahead through the current values, to bound its scan of the old ones. |

**Fix.** Both searches use `core/src/state/sweep.rs`, where a version has one place whichever table it is in. Replays and uploads only ever become appends and objects, so `lost` reads them first.

A cursor travels between servers, and `da1dde4c` would have resumed a new one in its own order of tables, passing over some. So a cursor now begins with a byte that no table has, and each release starts again when it is given the other's.

**Tests.** `each_lost_version_is_found_once_however_often_it_becomes_current_and_old` and `a_lost_part_is_found_whenever_its_upload_is_completed`.
