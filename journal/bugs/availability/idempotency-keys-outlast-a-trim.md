# Idempotency keys outlasted a trim, and took the disk over 2.5 times

**Found by** a model that tested full disks.

**How it showed.** 25 servers held 2 GiB of values. After 100,000 appends with keys of 256 bytes, and a trim of the whole log, they settled at 2.58 times.

**Cause.** Every voter stored each such key whole, twice, until there were a million newer ones.

**Fix.** The keys must outlast a trim, or a repeat would be appended again. From level 12, one of over 40 bytes is stored as 128 bits of its BLAKE3 hash. Those from before stay as they are, until newer ones displace them.

**Cost.** A hash and a second lookup for each long key. Each key still takes up to 150 bytes on every voter.

**Test.** `a_trim_frees_most_of_what_idempotency_keys_took`.
