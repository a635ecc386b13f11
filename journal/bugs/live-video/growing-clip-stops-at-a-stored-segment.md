# A growing clip stopped at a segment that was stored

A model, as a tester, saw 8 of 24 growing clips exit with 1 after outages of 30 s, and every one inside an advertisement whose files were out of order and older than the log. Both came with the fold.

**Cause.** A segment that was stored before the one ahead of it, with a version between the two, was taken for an earlier run's. A front's backlog does that all the time. And a growing clip made a new fold for each look, which knew only its last segment. `join` and `record` could lose a segment that way at a start.

**Fix.** A growing clip keeps its fold, and gives it the lines that it hears anyway. At a start, that order proves an earlier run only if the name before has been used twice, and the segment is also older than the second before it. Files that follow a discontinuity and are older than the log are an advertisement.

**Cost.** Such a start reads the directory's whole log. A growing clip keeps up to 48 MiB of lines.

**Tests.** `a_follower_that_begins_anywhere_finds_the_next_segment_if_names_are_new`, and the two of a growing clip in `tests/cluster/record/backlogs.rs`.
