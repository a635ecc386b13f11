# Joining redundant encoders in a client of the log

## The problem

[The contest between encoders was removed](no-contest.md), since the voters had to guess which encoder was right, and a wrong guess lost bytes or stopped hls.js for good. That left users with two directories, and with players that had to fail over by themselves.
Those stall while they repeat requests, stop at the `EXT-X-ENDLIST` of a stopped encoder, and need epoch-locked encoders that never restart from 0. ffmpeg does not fail over at all.

The contest's failures gave the list of what one stream must survive:

- A restart at another resolution overwrites the init segment, and the new segments were published under the old one.
- Filling a gap changed a listed URI, and a takeover changed a discontinuity number.
- An outage of the cluster looked like the death of every encoder, and ended a running stream.
- A stopped encoder's short last segment was served in place of the other's whole one.

## The options

### Where the state is

| option | |
|---|---|
| A state object beside each playlist. | Two writes cannot be made one, so a kill between them needs a journal of intents. |
| Comments in the playlist. | One write, but the comment changes in each version, which RFC 8216 does not allow. |
| **A header of the playlist.** | Chosen. One conditional PUT publishes a version and moves the cursor, and backups and the mirror keep the two together. It holds no position, since a restore changes those. |

### What a URI names

| option | |
|---|---|
| The input's key. | An encoder overwrites and deletes it. |
| A version of that key. | Anonymous readers cannot name a version, a rule may expire it, and a restore or a mirror gives it another id. So nothing guarantees an input's key today, and there is no option to point at one. |
| A copy that is named by its sequence number. | A paused process could write other bytes under a name that has been published and deleted. |
| A copy that is named by its hash. | A preload hint needs the name before the bytes, and the servers could not copy unread bytes. |
| **A copy with a random name.** | Chosen. Only one task ever knows the name before it is listed, and it tries to write it once. |

DASH's copies keep the encoder's names, so that one template serves the copies and every input. Their directory is random, for each period.

### When a copy may be deleted

A kill leaves copies that nobody lists, but so does a live process that is about to publish. Age cannot tell those apart. A task therefore lists the copies, then reads the playlist, and deletes what it found only after its own next version is stored.
Whoever made one of them had read an earlier version, so its write will be refused.

### The standby

The mirror was thought to have one to share, but it only locks a local directory. What the two share is the reading of a page of the log and the handling of errors. The mirror keeps polling, and keeps its state outside the cluster that it guards against.

Two processes that both work are safe, but copy everything twice. So they take turns by one key, and nothing else depends on that.

### Knowing that an encoder is silent

A timer on the wall clock makes an outage count against every encoder. The follower has a clock that runs only while short pages of the log show that it is up to date. It reads ten a second, beside the stream that brings each line at once; polling alone would add 50 ms on average.
There is no timeout for the end by default, since an end cannot be taken back, and a channel that never ends would meet any default one day.

### Renditions

Each playlist could choose its input alone. But hls.js places audio by the video of the same discontinuity number, so siblings must change together. One task for a whole channel would need the multivariant playlist first, which ffmpeg writes last. So each playlist has a task, and siblings compare their numbers on a board; one that is behind adds discontinuities.

### The playlist library

`quick-m3u8` splits lines and attribute lists, and keeps any tag's text. It is told to know no tag, so that each is written as it was read. It has no model of a playlist, so the crate `playlist` is ours. The servers' `media/hls.rs` only counts segments, and must never refuse a playlist, so it shares nothing.

### DASH

Base URLs alone do not survive a restart from 0, which overwrites the names and restarts the timeline. So each run is a period, and one with a timeline is copied. Low-latency DASH has no timeline, and players read its segments before they are stored, so it [cannot be copied first](../bugs/live-video/dash-by-the-clock-is-not-copied.md), and is refused.

## What went wrong

- A new period first began where the *shortest* track of the last had ended. Shaka Packager lists audio and video at different moments, so dash.js had already played past that point, and stalled for good. Beginning after the longest left a hole in the audio, before which Chromium stalled. It now begins where the audio ends, and at a segment of video. [Its audio begins with the segment that covers that frame.](../bugs/live-video/dash-js-stalls-on-joined-shaka.md)
- On a starved machine Shaka Packager's audio fell six seconds behind its video. The window, which followed the video, then dropped audio as soon as it came, and dash.js stalled in the hole. When that period left the manifest, dash.js asked for its segments under the next period's base URL, and gave up. Tracks are now listed evenly, and a period stays for another window.
- That was not all: dash.js still stalled for good under load. Its log showed that it found no segment *available*. When every listed segment is older than `timeShiftBufferDepth`, it sets its own clock back to the timeline's end, and never forward again. Any outage of all encoders that outlasts the window does that. So the manifest now doubles the depth that it states whenever its end is half that far behind the clock, and states the window again once it has caught up. dash.js then sought to the start of the window, which lay in the gap, and waited there, so a period that a gap follows also states its duration. The browsers' test has such an outage.
- Shaka Packager's first manifests have a template with neither a timeline nor a duration. Those were refused as malformed.
- ffmpeg's program dates are whole seconds, and its last manifest has no `availabilityStartTime`. So neither can be what tells runs apart or finds the next segment. The log's positions do that, and dates only refine it.

A separate test of the manual's promises found six more, each of which now has a test:

- A restarted encoder's playlist overtook its init segment, and the whole new run was published under the old map. An init segment from before the restart now waits for a second segment, or for half the patience. [One that comes later still](../bugs/live-video/late-init-segment-is-missed.md) begins a discontinuity.
- A restarted encoder had replaced its init segment and a segment, but not yet its playlist. That segment was taken for a late one of the old run. One that is newer than a new init segment now waits for its playlist.
- A restart of a file of byte ranges got no discontinuity if its numbers reached the old ones before `join` looked. A range is now known by its MD5, which costs one more read of it.
- With `--epoch-locked`, a manifest's next period was appended to the last if its numbers went on, and lost its init segment.
- With `--end-after`, `join` ended the running streams of another `join` whose output lay within its own. The note now has the playlist's name.
- A rendition with a discontinuity number of a million made its sibling write as many lines, which stopped that for good. A larger one would have used up the memory.

## Figures

[The manual](../../docs/join.md#costs) has the runs of 1,000 channels at `dfce10af`. The aim of 100 ms at the p99 is met with segments of 64 kB, and missed with 250 kB, where `join` took the same 0.44 cores and the encoders were as late as it was.
So it seems to wait for the servers, although those had cores to spare. Which stage of their writes was slow has not been measured. Two other benchmarks ran on the machine's other 19 cores.

[Four earlier runs](../../benchmarks/results/join.jsonl) had three busy cores. A fifth, of 1,000 channels of 4 kB on three servers, overloaded those: encoders were late enough to be taken for dead, and the benchmark then stopped. It now counts such channels.
The servers' work nearly doubles although the bytes grow by half, since each segment also brings five reads: two playlists, the new segment, the last one, and the copy's source. The two HEADs have since come from [the log's lines](fold.md).

In one run of `examples/low-latency/run` with `join`, both players stayed 1.1 s behind, and neither stalled when their encoder or the leader was killed. Without it hls.js had stalled for 0.65 s.

## Tests

`tests/cluster/join` has a viewer that shares no code with `join`, and `nothing_published_changes_under_kills_with_versions_locks_quotas_expiry_trims_a_mirror_and_a_restore`. `tests/interop/join.rs` plays ffmpeg and Shaka Packager in hls.js and dash.js, with their default handling of errors.
