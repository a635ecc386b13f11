# A voter whose history was given up halted the kept side, if it returned before that had a leader

**How it showed.** An operator settled a fork by [the runbook](../../../docs/runbooks/old-disks.md#the-history-has-diverged), while a voter of the other side was out of reach. That voter returned as it was, before the kept side had elected a leader.
The kept voters halted again, and the runbook had to be repeated. If it returned later, it could still halt a kept voter that heard it before having caught up.
And if it met only voters whose logs had been emptied, those helped it to a majority, and its history went on.

**Cause.** The operator's choice was part of the kept history only from [its first entry in the new era](given-up-voter-halts-again.md). Until then the two histories were equals.

**Fix.** The runbook is as it was. A voter that halts saves a note `choice`, and announces it in its pings once an operator has let it run again, with its log kept or emptied. Until its history has reached the new era, it takes
entries only from voters that announce one too, and votes for no other (`core/src/recovery/choice.rs`). So it can ignore a rival, and the rival halts alone. Any voter may still give its vote.

A voter that never halted may have more of the kept history than those that did. If it has committed all that a kept voter had when that halted, it takes over that voter's choice.
That does not apply where a leader has gone back in time, since the two sides' histories then look the same. A voter that is catching up with a leader of the new era goes by that leader's history.

Ignoring every rival of an earlier term would not have done. It could hand its entries to the emptied voters, and the kept ones would fetch those as the fullest log, in terms that both sides may have used.

**Cost.** One more note on a voter that has halted, and a field in pings. A voter that never halted, and whose longer log cannot be shown to be the kept one, counts as absent.
If the operator relied on it for a majority, the others wait, and `status` says why. Voters that were last stopped by an older version have no note, and behave as before.

**Tests.** `a_voter_whose_history_was_given_up_halts_alone_even_before_the_others_have_a_leader`, `a_kept_voter_that_hears_a_given_up_one_before_the_others_does_not_halt` and
`a_voter_whose_log_was_emptied_takes_nothing_from_one_whose_history_was_given_up`. What must stay as it was: `a_voter_that_never_halted_brings_the_rest_of_the_kept_history` and `voters_halt_again_if_an_operator_keeps_both_sides`.
