# `join` does not copy DASH that finds its segments by the clock

**Open,** with `--epoch-locked`. Without that option such a manifest is refused.

## How it shows

A manifest with `$Number$`, a `duration` and no timeline is published with only the inputs as its base URLs. An encoder that starts again from 0 overwrites what those lead to, and one that deletes early removes it. `segments_by_the_clock_need_locked_encoders_and_change_if_one_restarts_from_0` shows the first.

## Why

Players ask for such a segment while it is being written, and the cluster can copy only what is stored.

`join` first took these manifests from any encoder. But ffmpeg restarts from 0 by default, so the main promise of `join` failed in the case that it was made for. Epoch-locked encoders give one number to the same frames for good, so a user who declares that has given the guarantee that is missing. Nothing enforces it, and it does not cover the init segment.

## What to try

Stream each segment to a copy while it is written. That passes every byte through `join`, and a copy that breaks off must not be written again with other bytes. The init segments could be copied today, with a URI that leaves the base URL.
