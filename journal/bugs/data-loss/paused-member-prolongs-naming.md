# A voter that was often paused drew a naming out to 18 s

**How it showed.** Two of five voters were paused for 565 ms in every 743, and the other three had no leader for 20 s. That broke promise 4.

**Cause.** The two were naming a quorum with one sound voter. A member ignores other candidates for as long as its fellows go on canvassing, and each counts its 5 s only while it runs.

**Fix.** Once a voter has belonged to a naming for [the longest wait of a canvass](../availability/dripping-holder-has-a-veto.md) and the notice, by its own clock, it drops the canvasses for that bid. The bid still needs this voter's own vote to stand, and any rival bid is still answered.

**Cost.** Such a naming can then be interrupted by another candidate.

**Test.** `f_servers_that_are_mostly_paused_do_not_prolong_a_naming`. Of 80 seeds, four failed without the fix, and none with it.

**Why it is safe.** A dropped canvass gives no agreement, and the voter that drops it still checks its own log and any rival before its vote stands. [The model checker agrees](../../decisions/model-checking.md#two-later-changes-of-timing).
A slow member ignores requests for votes while it canvasses, so a bare majority cannot raise its own term meanwhile. But an overdue candidate may stand again, and lose its bid.
That costs another naming, which is short once the pings show who is absent or deaf. It could repeat beside a voter that pings soundly and answers no canvass, if a member also counts time a quarter too slowly. That has no test.
