# The restore could store an object that it had not read in full

**How it showed.** In review, and then in a test. The copy's store did not give an object's parts, and answered a request for a range with other bytes than those. The restore stored them, and exited with 0.

**Cause.** Without its parts an object's ETag cannot be checked, and nothing else was.

**Fix.** Each range must have the length that was asked for. Otherwise the key fails.

**Cost.** None.

**Test.** `a_fill_takes_no_short_range_from_a_store_that_gives_no_parts`.
