# Joined renditions give one run different discontinuity numbers

**Open.**

## How it shows

Encoders were restarted after 1 to 20 segments, while `join` and the servers were paused and killed. In one run of 70 s, 3 of 39 discontinuity numbers had the audio of one run and the video of another. hls.js places audio by the video of the same number. What it then does has not been tried.

`a_run_that_only_one_rendition_shows_leaves_their_numbers_equal` shows it.

## Why

A rendition that is behind takes its sibling's number if both have the same *input*. Nothing tells it whether both have the same *run* of that input. The sibling then changes again, and the first adds a discontinuity to catch up after 1.5 target durations. The segments between keep the wrong number.

## What to try

Put on the board where in the log a sibling's run began, and take its number only for a run whose init segment was stored before the sibling's last piece.
