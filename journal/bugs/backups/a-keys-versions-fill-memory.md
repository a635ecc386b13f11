# A restore's memory grows with the versions of one key

**Found by** a model, as a tester. It is smaller now, and still open.

**How it shows.** One key has 300,000 versions, as a playlist has after a week. A restore that changed nothing took 1,091 MiB, against 161 MiB for as many keys.

**Cause.** A part never splits a key, so both sides' versions are in memory together. Most of the 3.7 kB for each was waste.

**What was changed.** Headers are a sorted list and not a map. Versions go straight into their key's list, and not through a map by slot. Only values that have equals get a group. A draft stores its versions one by one, and values wait to be read 8,192 at a time.
Those were measured only together: the same restore takes 415 MiB. Neighbours now also share the name of their object, which was not measured at that size.

**What remains.** The growth is linear. To end it, versions would have to be paired from two sorted files. But a copy can stand for any equal version, in any order, and each step's condition depends on the one before. That is a new design for the most delicate part of the restore, and was not tried.

**Test.** `each_version_of_one_key_takes_under_two_kilobytes`, whose last check is expected to fail.
