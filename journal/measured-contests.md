# Contests by evidence

Testers found eleven ways in which one redundant encoder harmed the other. The rules guessed that a short segment was a stub, that a silent
encoder was dead, and that a later start meant a sliding window. Level 12 asks for evidence of each.

| question | chosen | rejected |
|---|---|---|
| Which encrypted copy is longer? | Each input's playlist measures its own. | Sizes, since encoders spend different numbers of bytes. |
| Where does the loser wait? | In a hidden upload, whose part repair and compaction know already. | Holding its answer, since its playlist follows that answer. An ordinary key, which would take a position and be listed. |
| Who promotes it? | The gateway, with a put. | The voters, which would need a new kind of write that takes a position. |
| When has an input gone? | When the others' puts add up to enough silence, at one segment each at most. | The clock, which runs in an outage. Missed segments alone, since a front sends its backlog at once. |
| What becomes of a playlist that starts later? | It is joined to the stored one. | Ignoring it, which stalls the takeover. |

The rejected options were reasoned about, and not built. `crates/s3/src/media/pairs.rs` generates pairs of encoders against the real rules and merges.
It was written after the rules, and found four mistakes in them:

- A sliding window cut an event whose own window was no longer yet.
- So it did when the event's encoder had ended first.
- A full window was held back for a rival that was behind.
- An outage of under 1.5 target durations counted towards three missed segments.

**Sizes decide one case.** The manual promises that a stub gives way once its own playlist has come, and the other encoder's may never come. So if the winner's playlist ends the stream with a short segment, an unmeasured copy with more bytes replaces it.
That is wrong only if both encoders stop in that segment, and the one that stops sooner spends more bytes.
A first segment has no others to be short beside, so it needs both playlists. Comparing it with the target duration was tried, and let a stub replace a whole segment.

**Three missed segments** count only if over two target durations have passed, as they have at a live pace. Without that, one of 6,000 generated relays ended early.

**An ended input has gone at once.** So if both encoders stop and restart within one outage, the stream may end until a restart is heard.

[An encoder that restarts from 0](bug-restart-from-0-is-discarded.md) is still ignored.

With three inputs, the promotion of one spare frees the other, even if that has yet to be measured.
