# An old request to rejoin retired a disk that had been found

**How it showed.** In seed 2029 of the simulator at `050a9c8`, a voter stopped as superseded ten seconds after its lost disk had been put back. It gave up a sound log, and so made itself one of the F failures. No write was lost.

**Cause.** It had asked to rejoin while there was no majority, and its sponsor held that request for seconds. When the sponsor's read at last succeeded, it had just lost its link to the asker. It refused only if a ping said that the disk was back, and so took silence for consent.

**Fix.** A voter is sponsored only while its pings say that it has no disk.

**Cost.** None. It asks only voters that it hears, and asks again.

**Test.** `a_voter_that_has_fallen_silent_since_it_asked_is_not_sponsored`.
