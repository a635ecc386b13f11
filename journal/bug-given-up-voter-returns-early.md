# A voter whose history was given up halts the kept side, if it returns before that has a leader

**Open.** Nothing is lost, and no answer is wrong.

**How it shows.** An operator settles a fork by [the runbook](../docs/operations.md#the-history-has-diverged), while a voter of the other side is out of reach. That voter returns as it was, before the kept side has elected a leader.
The kept voters halt again, and the runbook must be repeated. That holds too if it has only uncommitted entries of its side.
If it returns later, it can still halt a kept voter that hears it before having caught up with the others, but not those that have.

**Cause.** The operator's choice is part of the kept history only from [its first entry in the new era](bug-given-up-voter-halts-again.md). Until then the two histories are equals.

**What was tried.** Two rules, on paper. A kept voter knows from its note `era` that it was kept, so it could ignore every rival that is in an earlier term.
But the runbook also starts voters with empty logs, which conflict with neither side. The rival could hand them its entries, and the kept voters would fetch those as the fullest log, in terms that both sides may have used.
Or those voters too could ignore all that comes from an earlier term. But their own inquiry brings the rival into the new one. A sound rule needs the choice to be recorded on every voter that takes part, which changes the runbook and the elections.
Either of these would trade a loud stop for a chance of splicing the histories.

**Cost.** None, since nothing has changed.

**Test.** `a_voter_whose_history_was_given_up_halts_alone_even_before_the_others_have_a_leader` and `a_kept_voter_that_hears_a_given_up_one_before_the_others_does_not_halt` are expected to fail.
