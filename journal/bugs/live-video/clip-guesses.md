# `clip` guessed at holes and at files

**Found by** a model that tested `record` and `clip` on real servers.

| how it showed | cause | fix |
|---|---|---|
| A growing clip stopped at an encoder's restart with numbers from the clock, in 2 of 4 runs. | It read the playlist before `record` had, and took the jump for a hole. | It waits for the record to reach the jump, until that playlist is 10 s old. |
| A clip silently lacked 16 of its 28 s. | A run that began at 0 or 1 was taken to mean that nothing had been missed. That says nothing of the last run's end. | A jump is a hole unless `record` has used every version since the last recorded segment. |
| A clip played the next run's bytes. | A file with no fingerprint matched anything, and one that was newer than its playlist got a fingerprint. | Neither passes. [More rules](#a-file-of-another-run) followed. |

**Cost.** No clip crosses a pause that `record` has not watched, even if nothing was missed.

## A file of another run

If an encoder uses its names again, a fingerprint could be of the wrong run from the start. Nothing stored says which run a file is of, but the order of the writes nearly always does. These were `record`'s rules, until [the fold](../../decisions/fold.md) replaced them.

| the file | the rule |
|---|---|
| A segment that may be the last run's | It is no older than the oldest segment of its own run, among the last 32 that are known. A run's first is newer than the last run's last. Segments with no version of the playlist between them may come in any order. After a known restart, that holds only for those that the next version lists. |
| The same, with no known segment of its run | The log is read from the oldest listed file on. If a listed key has had other bytes, all up to that write is of an earlier run. What is older than the log is in doubt. |
| An init segment | After the numbers have gone back, it is newer than the last run's segments. A doubt lasts until it is written again. |
| A last segment that is newer than its playlist | The segment before it is sound, and the log has no other write of its key in this run, and no newer playlist before it. Otherwise it waits for the next version. |
| A file of ranges that is newer than its playlist | It waits for the next version. |

We first wanted each segment to be newer than the one before. But a front sends its spool in parallel, so that would lose segments after each outage.

The first rule at first pardoned only segments that one version listed together. A tester then ran plain ffmpeg through a front, which stored segment 1 before segment 0. `clip` refused 11 of 12 streams that began in an outage, and 9 of 20 that were encoded faster than real time.
The wider pardon has a price. If a run that nobody recorded dies with a segment that it has not listed, and the next run's upload of that name fails, the old file can pass. A tester showed that in 4 of 14 cases made for it, which the first rule had all refused.

**Cost.** A file that was stored before its run began, such as an advertisement, can count as missing. A run's start and a late segment each cost a read of the log.

## A run that nobody watched

A run writes segment 0 and a playlist. The next run's upload of segment 0 fails, and it writes segment 1 and a playlist that lists both. We had thought the log to be just that of one sound run.
But it has the first playlist's size and MD5. Until a playlist slides, each version is the beginning of the next, so one that is as long as that beginning, with other bytes, is another run's. That case is now refused.

**Still open.** If every upload of the next run fails until its playlist has slid, or the last run's final segment was never listed and its successor's upload fails, no earlier version can be rebuilt. It takes names that are used again, and a `record` that did not see the restart. Live viewers were given the same wrong file.
The only safe answer is to refuse whatever has not been watched from the first byte, which is every clip without `record`. Comparing a put's time with its date fails at an outage, and with a wrong clock.

**Tests.** `tests/cluster/record/doubts.rs` and `runs.rs`. The expected failure is `nor_is_it_if_all_uploads_of_the_next_run_have_failed_until_its_playlist_slid`.
