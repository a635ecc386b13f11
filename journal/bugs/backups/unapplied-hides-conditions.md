# `unapplied/` showed a refused delete as one to repeat

**Found by** a model that followed the runbooks. A conditional delete was shown as a plain one, and a put without its lock.

**Cause.** Only the key was written.

**Fix.** The file has the condition, headers, lock, tags and idempotency key, and the write's place in the order.

**Cost.** None.

**Test.** `a_dropped_write_is_described_with_its_condition_and_its_lock`.
