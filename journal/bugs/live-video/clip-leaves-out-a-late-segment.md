# A clip that ended with a late segment was published without it

A model found it while it changed how `record` waits. A segment near the playlist's end had not come, and the clip's span ended with it. `clip` left it out, and exited with 0.

**Cause.** The segment after the span, which shows where a hole is, made the selection count as complete while an earlier one was still awaited.

**Fix.** It is left out until nothing is awaited. The clip then waits, and fails if the segment does not come.

**Test.** `a_clip_that_ends_with_a_late_segment_is_not_published_without_it`.
