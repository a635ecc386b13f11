# Idempotency keys outlast a trim, and can take the disk over 2.5 times

**Found by** a model that tested full disks.

**How it shows.** 25 servers held 2 GiB of values. After 100,000 appends with keys of 256 bytes, and a trim of the whole log, they settled at 2.58 times.

**Cause.** Every voter stores each such key whole, twice, until there are a million newer ones.

**Why it is open.** The keys must outlast a trim, or a repeat would be appended again. Storing a hash of each would be a change of format. No fix has been tried.

**Test.** `a_trim_frees_most_of_what_idempotency_keys_took` is expected to fail.
