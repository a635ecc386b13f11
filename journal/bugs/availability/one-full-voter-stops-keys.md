# One nearly full voter had every put refused

**Found by** a model that tested full disks.

**How it showed.** Another program nearly filled one voter's disk. Every put got 507, though the other two disks were 58% empty, until that voter was killed.

**Cause.** Voters that fill together must stop when the first reaches its reserve. They were taken to be doing so whenever a majority was `Tight`, which it is as soon as the index takes 40% of a disk.

**Fix.** Keys stop only if a majority has no room for them, or would have none with as much garbage in its index as the full voter has, up to an eighth. Pings carried those sizes already.

**Cost.** A voter with a smaller disk than the others now fills up, and then counts as one of the F failures.

**Test.** The scenario `a_voter_that_another_program_has_nearly_filled_stops_no_keys`.
