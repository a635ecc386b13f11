# `clip` guessed at holes and at files

**Found by** a model that tested `record` and `clip` on real servers.

| how it showed | cause | fix |
|---|---|---|
| A growing clip stopped at an encoder's restart with numbers from the clock, in 2 of 4 runs. | It read the playlist before `record` had, and took the jump for a hole. | It waits for the record to reach the jump, until that playlist is 10 s old. |
| A clip silently lacked 16 of its 28 s. | A run that began at 0 or 1 was taken to mean that nothing had been missed. That says nothing of the last run's end. | A jump is a hole unless `record` has used every version since the last recorded segment. |
| A clip played the next run's bytes. | A file with no fingerprint matched anything, and one that was newer than its playlist got a fingerprint. | Neither passes. Only a playlist's last segment, and a file of ranges, may be newer. |

**Cost.** No clip crosses a pause that `record` has not watched, even if nothing was missed. A segment that comes after the next one is listed is lost to clips.

**Still open.** If an encoder uses its names again, a fingerprint can be of the wrong run from the start. A segment's upload fails, and its key still has the run before's. Or the next run overwrites a playlist's last segment, or a file of ranges, before anyone has looked. Nothing stored says which run a file is of.

**Tests.** `tests/cluster/record/doubts.rs`. Its last is the expected failure.
