# `cluster recover` went ahead while the new voters served

**Found by** a model that tested the operator's tools. The old set was recovered after a move, and all that the new one had acknowledged was lost.

**Cause.** Only the survivor's set was probed.

**Fix.** Every server is probed. A later set that a report or the directory knows to vote must be fenced too.

**Cost.** One request to each server, and `--fenced` in more cases.

**Test.** `the_old_set_is_not_recovered_while_the_new_voters_serve_or_may`.
