# A clip can be wrong where an encoder restarted from 0

**Open.** In both cases `clip` exits with 0, and nothing is logged.

- **It leaves out segments.** `record` was down while a run's last segments left the playlist, and came back while the next run still listed its segment 0 or 1. `Live::after` takes such a number to mean that nothing was missed. That holds for the new run, but says nothing of the old one's end. A clip of 28 s had 12 s and a discontinuity. The test is `unrecorded_segments_before_a_restart_from_0_are_named`.
- **It has a segment of the next run.** A segment that was not stored when it was recorded has no fingerprint, and `Rendition::check` then takes any file of that name. So does a clip of a playlist that nobody has recorded. This needs an encoder that uses its names again. The test is `a_segment_that_was_never_stored_is_not_taken_from_the_next_run`.

With numbers from the epoch, the first is refused, and the second cannot happen.

Calling every unwatched restart a hole would mend the first, but would end a growing clip whenever a restart meets a change of recorders. The log could tell: its lines say how many versions of the playlist were written unread. The second needs the position of the next run's beginning in the record.
