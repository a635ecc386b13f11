# dash.js stalls on a stream that is joined from Shaka Packager

**Open.** The same steps pass with ffmpeg, and hls.js has never stalled for good with either.

## How it shows

`browsers_play_a_joined_stream_through_every_failure_of_shaka_packager` gives up waiting for dash.js, which reports no error. On three cores of a machine with a load of 60 to 220, that happened in about half of a dozen runs, over several builds. [Five causes were found and changed](../../decisions/join.md#what-went-wrong), and the last build has not had a run at an ordinary load.

## What is known

- Shaka Packager cuts audio and video at different times, 0.4 s apart in this test. So at each new period one track has a hole. dash.js jumps a hole only from within 0.3 s of it, and Chromium, once it has run dry, wants more audio than that before it starts again. It stood at 30.96 s with audio up to 32.2 s. A period now ends with its audio, but the next one's audio may still begin after its video.
- In the last two runs the packager ran slower than real time. dash.js began at the live edge by the clock, which the media did not reach within 30 s. Without `join` it would fall back to the timeline, which the longer `timeShiftBufferDepth` prevents.

## What to try

Begin a period with the segment of audio that covers its first frame, although that was stored before the last one shown. Then run the test on idle cores, and take out its expected failure.
