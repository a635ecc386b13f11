# A server that had followed a history that was given up halted the voters again

**How it showed.** An operator settled [a fork](fork-drops-guest-values.md) by [the runbook](../../../docs/runbooks/old-disks.md#the-history-has-diverged), while a server of another set was away. So that server kept its note `followed`.
When it returned, all the voters halted again, and named it.

**Cause.** A history is given up by removing files, so the voters had no record of it.

**Fix.** A voter that halts also saves a term, the next multiple of 2³², and enters that if it is ever let run again. So the kept history's terms show that a fork was settled, to voters that rejoin later too.
A history that conflicts with it, and whose terms are from before that, has been given up. A conflict within one *era* still halts the voters.
A list of the histories that were given up would not have done: the absent server may have followed a leader that no voter of the kept side heard of.

Such a server forgets what it has followed, and then drops the shares that only that history had. It does so only once F+1 others of its set follow the kept history, which takes an operator's word.
Until then it waits, and says why. So removing `diverged` from voters that were formatted by mistake destroys nothing in the other sets.

**Cost.** One more note on a voter that has halted, and four more bytes for each term from then on. A voter halts for a server of another set only after a linearizable read, so not while there is no leader.

**Test.** `a_server_that_was_away_when_its_history_was_given_up_does_not_halt_the_voters`, `a_set_that_missed_the_runbook_keeps_its_shares_and_waits_while_the_voters_serve` and `only_a_rival_from_before_the_operators_choice_has_been_given_up`.

**Tried against it.** A voter that was away [still halted the others](given-up-voter-halts-again.md). A reading of the code found no way for a server to forget its history before F+1 others of its set follow the one that was kept.
