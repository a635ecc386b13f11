# With three encoders, a whole encrypted segment was thrown away

**Found by** the model that made spares durable.

**How it showed.** One stub replaced a shorter one. The third encoder's whole segment, which had got 200, then never replaced either.

**Cause.** Replacing a value freed all its spares, even those that no playlist had measured.

**Fix.** When a spare takes a value's place, the others stay until they are known to be no longer.

**Cost.** If a server dies just after a promotion, that spare may take room until its key is deleted.

**Test.** `a_spare_that_is_not_measured_outlives_the_promotion_of_another`.
