# A voter that had halted passed for one that was kept

**How it showed.** A voter of the kept side had been away when the sides met. After the runbook it heard a voter of the other side first, and halted. The kept voters then halted again too, as they started.

**Cause.** It [took over their choice](given-up-voter-returns-early.md) although it had halted, and announced it. So they believed its evidence, as they must if an operator keeps both sides.

**Fix.** A voter that has halted takes over no choice (`consensus/src/voter/driver/history.rs`). It stays halted alone, until its file `diverged` is removed.

**Cost.** None.

**Test.** `a_voter_that_a_given_up_one_has_halted_does_not_halt_the_kept_ones`.
