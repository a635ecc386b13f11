# One silent server of the destination made `mirror --once` fail

**How it showed.** With one of the destination's three servers frozen, 5 runs of 7 ended with "cannot reach". None called a wrong copy complete.

**Cause.** An attempt waits 30 s for a silent server, and a request was repeated for only 30 s. So it never got to the next.

**Fix.** The patience begins again after a silence, as often as the destination has servers that may fail.

**Cost.** If all of them are silent, the mirror takes F+1 times as long to say so.

**Test.** `a_request_outlasts_as_many_silent_servers_as_may_fail`.
