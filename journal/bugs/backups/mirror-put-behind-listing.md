# A deleted object stayed in the copy, behind a listing

**How it showed.** While the mirror's PUT of a key was on its way, the key was deleted and the log trimmed. The listing found it in neither store. Then the PUT landed.

**Cause.** A listing stood in for the missing lines only for keys that were at rest.

**Fix.** When a listing begins, every key that a worker has is scheduled again.

**Cost.** None to speak of.

**Test.** `a_put_that_is_on_its_way_during_a_listing_does_not_outlive_its_key`.
