# A restore could not finish once its renumbered appends were lost or trimmed

A model that tested the fixes to restores found this.

**How it showed.** Every later restore of that head failed, and `backup run` was refused.

**Cause.** The plan went by the head's positions, and counted a lost copy as present.

**Fix.** A lost copy is mended at its new position. A trimmed one is named as kept.

**Cost.** None.

**Test.** `renumbered_appends_are_mended_when_lost_and_stay_away_when_trimmed`.
