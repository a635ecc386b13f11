# After a recovery, a repeated append was acknowledged although its bytes were gone

**How it showed.** A leader logged an append and lost power, and its shares were freed as orphans. After `cluster recover` from that leader, the client sent the append again with its idempotency key.
It got 200 and the first position, which could not be read.

**Cause.** Only writes to keys, repeated parts and moves [could be undone](recovery-applies-dead-entry.md). An append's idempotency key stayed. So did that of a completion which had been undone, and a part that had been sent for the first time.

**Fix.** Each of these leaves a fallback too. Until that is settled, a repeat gets 503. If the bytes are gone, the idempotency key is forgotten, so a repeated append takes a new position, and a repeated completion gets 404. A part leaves its upload.

**Cost.** Two new kinds of fallback row, and a new refusal. The line of such an append stays in the log, and `lost` lists it until it is trimmed. Recoveries that an earlier build has begun are settled as before.

**Tests.** `a_repeat_of_a_doubtful_append_is_acknowledged_only_with_bytes_that_are_not_gone`, `a_doubtful_completion_is_dropped_if_a_part_is_gone_and_the_replaced_parts_are_kept` and `a_doubtful_part_whose_bytes_are_gone_leaves_its_upload_as_it_was`.

**Since** such writes [are replayed](recovery-reuses-positions.md), the answers are the same, and an append whose bytes are gone has no line.
