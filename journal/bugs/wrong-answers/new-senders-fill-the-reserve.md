# Ever-new senders of write ids filled the voters' reserve

**Found by** a model that tested the core. [An earlier fix](../backups/write-ids-fill-the-reserve.md) had left it open.

**How it showed.** Three voters of 16 MiB had no room for more keys, and each refused put came from a new process. After 36,000, every delete got 507, for good. Repeated runs of `shardwright rm` did the same.

**Cause.** When a sender's first id is forgotten, it gets two rows for a week. Only the ids had a cap.

**Fix.** While the voters are down to their reserve, only one sender for each KiB of that keeps its rows, and a million at most. The leader counts them, and has those with the oldest dates merged into their tokens' common bounds, as a week of silence would.
So no late copy gets through. That takes a new record at level 12, `MergeSenders`. No row and no other record has changed.

| rejected, without being built | why |
|---|---|
| Have `ForgetIds` merge its senders at once | Ids that come slowly are forgotten by age instead. And the seventeenth sender would already depend on the others' clocks. |
| Answer an unknown sender with 503 | Each `shardwright rm` is one, so it could not empty the cluster. |

**Cost.** The merged dates are held against the other senders of the same key or token. So one whose clock is behind by more than the time in which a million new senders came gets 503, until its clock has passed that date.
The leader reads about eight rows for each id that is forgotten meanwhile; we did not time that. A cluster with room pays nothing.

**Tests.** `ever_new_senders_cannot_fill_the_reserve` and `senders_that_are_merged_for_lack_of_room_let_no_copy_through_and_the_oldest_go_first`. [Two cases remain](write-ids-outgrow-the-reserve.md).
