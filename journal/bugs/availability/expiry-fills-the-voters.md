# Expiry's delete markers filled the voters, and nothing could be deleted again

**Found by** two models, which tested the manual and full disks.

**How it showed.** A bucket with versions was given a lifecycle rule, as the runbook advised. Within seconds every write got 507, even the removal of a version or of the rule.

**Cause.** A marker is a new row. A client's delete that would add one was refused at the voters' reserve, but expiry's was not.

**Fix.** Expiry asks the same question as a client's delete. Rules that would add markers wait while there is no room for keys. Those that remove versions, markers and uploads go on.
That alone failed 2 seeds of 5: a compaction freed a few bytes, and four rounds of markers were ordered in 9 ms, before anybody had measured again. So a record of markers takes at most 1/64 of a majority's room for keys, and with under 256 MiB of that room, expiry then waits a second.

**Cost.** Such objects expire late while the voters are full. Their owner makes room by removing versions.

**Test.** The scenario `expiry_spends_none_of_the_reserve_on_markers_and_goes_on_once_there_is_room`.
