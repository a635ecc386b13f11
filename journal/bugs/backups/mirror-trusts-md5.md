# The mirror skipped a value that had the MD5 of the one before

**How it showed.** An object of over 8 MiB was overwritten with other bytes that were made to have the same MD5. The copy kept the old bytes, and was called complete.

**Cause.** To save fetching a large object twice, the mirror first compared ETags. A listing did so for objects of any size.

**Fix.** A key that the log names is always copied. A listing trusts equal ETags only for an object that was written before the position up to which the copy is complete. A first listing has no such position, and goes by ETags.

**Cost.** Large objects that were copied just before a crash, or while a bad key held the position back, are copied again by the next run.

**Test.** `a_value_is_copied_although_it_has_the_md5_of_the_one_that_it_replaced`.
