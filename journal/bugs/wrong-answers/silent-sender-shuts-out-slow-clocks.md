# A sender that had been silent for a week shut out senders with slow clocks

**Found by** the model that ran the state machine's older tests at level 12. They had run only at level 11.

**How it showed.** A front or balancer whose clock was over a week behind, as on a machine that boots in 1970, had every write refused as a late copy.

**Cause.** The row of a silent sender was merged into one date, which was then held against all senders of its token. Level 11 had told sixteen of them apart.

**Fix.** A silent sender, or playlist, joins those sixteen. Only the oldest date of seventeen is held against all. Some such bound is needed, or the rows would grow for ever.

**Cost.** Up to 16 dates in each token's row.

**Test.** `a_balancer_whose_clock_is_behind_or_set_back_has_only_its_copies_refused`. All tests of `crates/core/tests/state` now run at both levels, unless they name one.
