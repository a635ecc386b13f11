# With the least memory for writes, every large upload was refused

**How it showed.** With `write_memory_bytes` equal to `pack_bytes`, which is allowed, a lone upload that filled a whole pack got `SlowDown` at every attempt.

**The cause.** An upload reserves 2 KiB besides its buffer. Each step by which it grew was limited to the whole budget, but their sum was not, so it waited for memory that it held itself.

**The fix.** The sum is limited (`runtime/src/budget.rs`).

**The cost.** None.

**The test.** `the_least_memory_for_writes_is_enough_for_a_large_value`.

**Tried against it.** Only reading: an upload that has the whole budget now takes more without counting it, but only those 2 KiB.
