# A drain that waited for an upload made `status --wait-up` wait too

**How it showed.** Every server was up, and a drain was [waiting for long uploads](drain-fails-long-uploads.md). `status --wait-up` did not return. The way to end such an upload is to restart its server,
and the runbook says to run that command first. Rolling restarts stopped too. The monitor page raised its alarm, and showed the notice instead of a real problem of a later set.

**Cause.** The notice is among the set's problems, and both took every problem for a fault.

**Fix.** `--wait-up` passes over a set of which nothing else is said. The page shows the notice without the alarm, and only if there is no real problem. `--wait-settled` still waits.

**Cost.** None.

**Test.** `a_drain_that_waits_for_uploads_holds_up_no_restart`. No test shows the page's part.
