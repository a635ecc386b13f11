# A refused copy onto itself got 503

**How it showed.** Over a quota, with a key that may only put, or with a lock in a bucket that has none, such a copy was told that its source had changed. Clients retry that.

**Cause.** Every refusal was taken for a failure of the copy's guard.

**Fix.** Only a failed condition or a missing key is.

**Test.** `a_refused_copy_onto_itself_is_told_why`.
