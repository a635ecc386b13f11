# A retry appended twice after a million other keys

**Found by** a model that reviewed the known issues, by reading.

**How it showed.** An `Idempotency-Key` was forgotten after a million others, which is 33 s at 30,000 a second. A later retry was appended again, with a 200. A repeated completion of an upload got 404 in the same way.

**Cause.** Both were bounded only by their number. Write ids are too, but they refuse what may have been forgotten, which an opaque key does not allow.

**Fix.** From level 13, the index counts how many keys and completions came in each half minute. None is forgotten until that half minute is 630 s old, and a new one gets 503 `SlowDown` while 32 million are younger.
They age by the clock of the write ids, which follows what a majority has passed and skips its leaps. So a fast clock ages nothing, and nor does a slow one that is put right.

| rejected, without being built | why |
|---|---|
| Have the leader raise the cap in its trims, at any level. | The keys that come between its count and the trim would push out as many young ones. |
| Store a time with each key. | Keys are forgotten in order, so 22 counts say as much as 20 million times. |
| Refuse beyond the million. | That carries 1,500 a second. |

**Cost.** By arithmetic, 20 million keys and 3 GB on each voter at 30,000 a second. We did not run that rate. A cluster that takes no writes keeps its young keys until it does.

**Tests.** `an_idempotency_key_is_remembered_for_ten_minutes_and_while_it_is_among_the_newest`, `forgetting_keys_by_their_number_is_caught`, `a_new_key_is_refused_while_too_many_are_recent_and_may_be_sent_again` and `a_completion_is_forgotten_only_once_it_is_both_old_and_behind_a_million_more`.
