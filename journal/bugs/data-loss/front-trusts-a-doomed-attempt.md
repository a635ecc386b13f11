# A front with a full spool lost writes as an outage ended

**Found by** `an_outage_with_a_full_spool_cuts_no_silent_upload_and_reorders_no_write`, once, on a busy machine.

**How it showed.** Two writes of eight failed with `no majority`, just after the servers had become healthy.

**Cause.** An upload that the spool cannot keep is left to one attempt, at a server that is sound. But that attempt had begun in the outage, and its 503 was still to come.

**Fix.** An upload is left only to an attempt that began after its server had recovered. An older one is first begun anew.

**Cost.** Such an upload is sent once more.

**Test.** `an_upload_is_not_left_to_an_attempt_that_began_in_an_outage`.
