# After a move, `status` forgot the writes that a restart had dropped

**Found by** a model that tested the operator's tools, by reading. `WRITES MAY BE LOST` vanished once a former voter restarted, although its `unapplied/` had their only copy.

**Cause.** Only voters counted that directory.

**Fix.** Every server does. A drain still does not look, so deal with those writes before you delete a removed set's data.

**Cost.** One more listing at each start.

**Test.** `a_former_voter_still_reports_the_writes_that_a_restart_dropped`.
