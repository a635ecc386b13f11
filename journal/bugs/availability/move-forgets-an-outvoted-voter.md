# A move of the voters forgot that one had been outvoted

**Found by** a model that tested the comparison of voters.

**How it showed.** After `cluster move-voters` beside an outvoted voter, the new voters' `status` named no problem. That report is all that keeps a server from freeing the shares of writes which only the stopped voter has acknowledged.

**Cause.** Servers heed such a report only from a voter, and the new voters knew nothing of it.

**Fix.** The leader does not hand over while a difference is known. The command prints the problem, and the move ends by itself once that voter has been replaced.
Passing the report on would not do: the runbook recovers a copy of the cluster from the stopped server, which must be a voter for that.
A drained set is not removed meanwhile either, since those shares would go with its disks.

**Cost.** The runbook comes before the move. A difference that has not been found by the hand-over passes to the heirs that copied it, [which count as one witness](../data-loss/copy-outvotes-a-sound-voter.md).

**Test.** `a_move_and_a_removal_wait_until_an_outvoted_voter_has_been_replaced`.
