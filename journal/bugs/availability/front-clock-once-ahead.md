# A front whose clock was once ahead refuses signed writes

**Found by** a model, as a tester.

**How it showed.** After its clock had been put right, each signed write got 400, for as long as the clock had been ahead.

**Cause.** The dates in its ids never went back, and servers refuse a signed write that is dated over five minutes ahead.

**Fix.** Only a date that the servers have accepted bounds later ones, and tokens have a bound of their own. With no bound at all, a playlist would count as older after the clock had gone back.

**Cost.** None.

**Test.** `signed_writes_are_stored_as_soon_as_a_fronts_clock_has_been_put_right`.
