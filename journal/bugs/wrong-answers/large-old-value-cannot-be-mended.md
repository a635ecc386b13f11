# A restore could not mend a large value from before level 11

A model that compared the documents' promises found this.

**How it showed.** A lost value or part of over 64 MiB got 412 for its own bytes.

**Cause.** Its extents have no hashes, so only the whole value's MD5 vouches for them. The bytes waited for that in memory.

**Fix.** They are dispersed as they arrive, and the moves are ordered once the MD5 is right.

**Cost.** Wrong bytes take room until they are refused.

**Test.** `a_large_old_value_that_is_lost_takes_its_own_bytes_and_no_others`.
