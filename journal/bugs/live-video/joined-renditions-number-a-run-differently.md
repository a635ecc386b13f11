# Joined renditions gave one run different discontinuity numbers

## How it showed

Encoders were restarted after 1 to 20 segments, while `join` and the servers were paused and killed. In one run of 70 s, 3 of 39 discontinuity numbers had the audio of one run and the video of another. hls.js places audio by the video of the same number. What it then does has not been tried.

`a_run_that_only_one_rendition_shows_leaves_their_numbers_equal` is the test.

## Why

A rendition that is behind took its sibling's number if both had the same *input*. Nothing told it whether both had the same *run* of that input. The sibling then changed again, and the first added a discontinuity to catch up after 1.5 target durations. The segments between kept the wrong number.

## The fix

Each rendition posts the stretch of the log in which it knows its run to have been written: from its init segment to its last piece. An encoder has one run at a time, so stretches that overlap are of one run. A later run takes the next number, and an earlier one the number before, or is passed over if none is left.

Overlap alone would have broken the usual restart: ffmpeg writes one rendition's init segment, first segment and playlist, and only then the next rendition's. So two runs that have one segment each, stored within a target duration of each other, count as one. A real second run needs longer than that to encode its first segment.

The first version of this failed the test. A rendition that begins two segments late looks like a later run, so the two passed each other in turn. A run that has passed over its sibling's is now never passed over itself. Without dates that is a guess, and so is the rest: the log cannot prove that two files are of one run.

Reading that code showed another fault. A restart was looked for only before a new piece, so a run that had come just as far as the last went unnoticed until its next segment, and was lost if it ended there. Each new playlist is now checked: `a_restart_that_has_come_just_as_far_as_the_last_run_is_noticed`.

A `join` that has just started knows no stretch until its next change, and takes its sibling's number as before. The numbers meet again after 1.5 target durations in any case.
