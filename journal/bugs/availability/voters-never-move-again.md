# After a recovery from an heir's index, the voters could never move again

**Found by** a model that tested the operator's tools. The move waited for a server that was up.

**Cause.** That server had been overruled as a voter, and only a voter ends its own overruling.

**Fix.** A recovery ends it for the servers that no longer vote.

**Cost.** What such a server had logged is not saved in `unapplied/`.

**Test.** `a_recovery_from_an_heirs_index_forgets_the_former_voters_that_were_overruled`.
