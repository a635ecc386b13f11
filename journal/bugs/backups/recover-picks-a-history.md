# `cluster recover` dropped one of two histories unasked

**Found by** a model that followed the runbooks. The two sides of a fork had never met.

**Cause.** Only the file `diverged` was looked for.

**Fix.** Reports carry the committed lineage, and a conflict demands `--from`.

**Cost.** Larger reports.

**Test.** `a_recovery_asks_which_of_two_histories_to_keep_and_tells_the_others_readers`.
