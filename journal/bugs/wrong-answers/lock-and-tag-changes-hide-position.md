# Changes of locks and tags did not tell their positions

A write that takes effect answers with `x-shardwright-position`. PutObjectRetention, PutObjectLegalHold, PutObjectTagging and DeleteObjectTagging
each take a position, as a `change_version` line, but their answers lacked that header. So a client could not find its own change in the log, or tell whether a backup's head had it. No data was at risk.

[The black-box checker](../../runs/checking-the-promises.md) found it in its first run with versions: all 486 such answers lacked the header. The function that the four share dropped the position, and now returns it.
The check `log_fields` demands it of the first three, and `tags_are_put_replaced_copied_and_deleted_within_their_limits` of the last.
