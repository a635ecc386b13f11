# A player stalls on a stream that is joined from Shaka Packager

**Open, but now rare.** dash.js's frequent stall was fixed by the longer `timeShiftBufferDepth` and the stated duration of a period before a gap. The runs below had mostly been of earlier builds. With three browsers on five cores, at a load of 90 to 160:

| build | runs that passed |
|---|---|
| without those two changes | 0 of 3. After the outage dash.js sought to just behind the last audio, and stayed there. |
| with them | 9 of 9 |
| and with each period begun by the audio that covers its first frame | 8 of 8 |

So the runs do not show that the last change is needed. It stays since the hole was real: `a_period_begins_with_the_audio_that_covers_its_first_frame`. A player that begins while its encoder is far behind the clock still waits for the media to get there.

What is left: one later run of the test gave up at its start or its first change, and its output was lost. Of 32 runs of just those steps, one stalled, and in **hls.js**. The first run had 2.00 s of video and 2.58 s of audio. After the discontinuity hls.js buffered all the video and no more audio, and reported only `bufferStalledError`. So the expected failure covers either player.
Three of about 30 more runs stalled in the same way. In the one whose log was read, the audio's playlist went from segments 0 to 2 to segments 3 to 7 at once, since a young stream's window is short. With no segment in common, hls.js placed the new audio 0.42 s past the old, and loaded none of it.

## How dash.js's stall showed

`browsers_play_a_joined_stream_through_every_failure_of_shaka_packager` gives up waiting for dash.js, which reports no error. On three cores of a machine with a load of 60 to 220, that happened in about half of a dozen runs, over several builds. [Five causes were found and changed](../../decisions/join.md#what-went-wrong), and the last build has not had a run at an ordinary load.

## What was known

- Shaka Packager cuts audio and video at different times, 0.4 s apart in this test. So at each new period one track has a hole. dash.js jumps a hole only from within 0.3 s of it, and Chromium, once it has run dry, wants more audio than that before it starts again. It stood at 30.96 s with audio up to 32.2 s. A period now ends with its audio, but the next one's audio may still begin after its video.
- In the last two runs the packager ran slower than real time. dash.js began at the live edge by the clock, which the media did not reach within 30 s. Without `join` it would fall back to the timeline, which the longer `timeShiftBufferDepth` prevents.

Each playlist now shares a segment with the last: `a_version_that_brings_a_whole_window_shares_a_segment_with_the_last`. With that, 7 of 7 runs passed, on two cores of a machine with a load of 55 to 120. The stall had come in about one run of ten, so that does not yet show it to be gone.

## With the fold

Of 15 runs, three at a time on three cores, four stalled, all while six other tests shared those cores. In each, dash.js never began, and the manifest of one was read. The starved packagers had made 60 s of media in 113 s, and the manifest stated a depth of 128 s, so the player waited at the clock's edge for media that fell ever further behind. hls.js, which goes by the playlist, played on.
So that stall takes encoders that are slower than real time. Stating the true depth would let dash.js begin, but brings back its stall after each outage, so nothing was changed.

dash.js also stalled, with ffmpeg too, [after an outage that was longer than the window](../../runs/closing-the-followers.md#players).
