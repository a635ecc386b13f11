# Write ids filled the voters' reserve, and then nothing could be deleted

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** Three voters of 48 MB had no room for more keys, and encoders went on putting through a front. After about 140,000 refusals the disks were full, and deletes and trims got 507 too. That did not pass.

**Cause.** From level 12 the log remembers a refusal under its write id, so that no late copy can make the 507 false. Those rows counted as no growth. Nor did the ids of deletes that free nothing, of refused bulk deletes, or of call-offs.
Only a later batch forgot ids, and a full log takes none.

**Fix.** While the voters are down to their reserve, the ids stop growing, as history does. The leader keeps as many as there were, or one for each KiB of the reserve if that is more, and has the oldest others forgotten by `Record::ForgetIds`.
Forgetting raises the sender's bound as usual, so a late copy gets 503 and changes nothing.

| rejected | why |
|---|---|
| Refuse without asking the log | The 507 is false if another copy took effect, or does later. |
| Answer 503 once the ids have used their part of the reserve | The deletes of fronts and of `shardwright rm` have ids too, so they would wait ten minutes for room. |
| One row for each sender that refuses all its earlier puts | It helps only for puts, and would have to agree with idempotency keys, the ids of level 11, and recoveries. |

**Cost.** A new record, at level 12. While the voters are full and more ids arrive than fit, a copy may get 503 within the two minutes in which it would otherwise get the first answer. With the default reserve that takes over 8,000 ids a second.
Before, every copy got 503 once the reserve was spent.

**What is left.** The ids' senders needed [a cap of their own](../wrong-answers/new-senders-fill-the-reserve.md). Before `cluster upgrade` no refusal for lack of room is remembered, but [the ids of deletes are not held](../wrong-answers/write-ids-outgrow-the-reserve.md).

**Tests.** `the_ids_of_refused_puts_cannot_fill_the_reserve`, `the_ids_of_deletes_that_free_nothing_cannot_fill_the_reserve` and `ids_that_are_forgotten_for_lack_of_room_let_no_copy_through`.

## A 507 for the copy of a write that had happened

The same tester found this by reading. With no room even for a delete, the copy of a bulk delete or of a change to a bucket got 507, which says that nothing happened. Only single writes turned that into a 503.
Now all do, and so does a bulk delete with an id that is too large for the room. The test is `no_copy_is_told_that_nothing_happened_while_the_log_cannot_be_asked`.
