# The cure for damage deleted the only sound head

A model that tested backups found this.

**How it showed.** Beside `run --every`, `run --full` and `prune --keep 1` both exited with 0, and left only a damaged head.

**Cause.** A head gets its number when its run begins, and runs built only on the newest. So none built on a long full run. The prune did not read objects that the oldest head had too.

**Fix.** A full run leaves a mark under `full/`. A run builds on the last full head if the newest does not descend from it, and begins again if one appears meanwhile. A full run that was overtaken adds such a head itself.
A prune reads each object that stays if it would delete another copy of a value in it.
Numbering a head at its end was rejected: the newest would then lack writes that earlier ones have.

**Cost.** Three more listings for each head. A prune reads the pages of the heads that it deletes. Neither was measured. A `run --every` of an earlier release ignores the mark, and a prune may then refuse.

**Test.** `a_full_run_that_others_overtake_still_cures_the_backup`, `a_prune_keeps_a_sound_copy_that_no_later_head_uses`.
