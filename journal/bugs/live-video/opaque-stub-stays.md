# A stub whose frames could not be counted was never replaced

An encoder that is stopped flushes a short segment. The other encoder's whole one replaced it only if it had more frames, and those were not counted in WebM, or in a segment that is encrypted whole.

## What can be known

Take two encrypted segments, a small one and then a large one. They may be a stub and a whole segment. They may as well be a whole segment and a lagging encoder's stub: in the test with ffmpeg, the stub is the larger.
The server sees the same bytes in both cases, so no rule that looks only at the segments is right. AES-128 exists only in HLS, though, where every segment's duration follows in a playlist.

| option | |
|---|---|
| The larger segment wins, by some margin. | Wrong in the second case, and sound segments would change under their viewers. |
| A put waits for the winner's playlist. | Every duplicate is delayed, and two puts that are in flight together still race. |
| **The playlist disowns its segment, and a loser is kept for a while.** | Chosen. |

## The fix

- WebM's blocks are counted.
- A gateway that takes a playlist with a short last segment sends `Disown` for that key. It takes no position. From then on another input's segment replaces the value, unless that input has disowned its own too, as both do at an advertisement.
- The whole segment can be ordered between the stub and its playlist. So a gateway keeps an uncounted loser as a *spare*, looks at the winner five times in 34 s, and puts the spare if that has been disowned.
  This costs a copy of each uncounted segment, within 64 MiB, and five lookups for each duplicate. A spare is lost with its server.

Counting had a flaw of its own. Nearly any bytes pass for one MP4 box of an unknown kind, so subtitles and init segments had "0 frames", and any segment could replace them. Now only an empty value has none, or one with a segment's own boxes.

## Tests

“a stub is replaced even if its frames cannot be counted” (since removed or renamed) had sent no playlist, and so asked for what cannot be known. It now sends the stopped encoder's, both before and after the whole segment.
`an_uncounted_segment_is_replaced_only_if_its_own_input_alone_disowns_it` has the voters' rule.
