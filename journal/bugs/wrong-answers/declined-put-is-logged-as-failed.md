# A put that another server stores is logged as failed

**Found by** a model, as a tester.

**How it showed.** In a healthy run with five fronts, the servers logged `upload_failed` 108 times in 45 s, with status 421.

**Cause.** A busy server declines a put with that status, and only 401 and 412 were excused.

**Fix.** So is 421.

**Cost.** None.

**Test.** `a_segment_goes_on_from_a_server_that_others_have_made_busy`.
