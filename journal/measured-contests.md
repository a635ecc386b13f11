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

**Three missed segments** count only if over two target durations have passed, as they have at a live pace. Without that, one of 6,000 generated relays ended early.

**An ended input has gone at once.** So if both encoders stop and restart within one outage, the stream may end until a restart is heard.

## Why a stub needs both playlists

The manual once promised that an encrypted stub gives way as soon as its own playlist has come (RE5 and RE23). That contradicts the promise that no encoder shortens the other's segment (W7).
Let A put a stub of 1.5 s and a playlist that ends with it, and let B put some bytes under the same name. They may be 2 s of a still picture, or a stub of 0.4 s at a higher rate.
They are encrypted, so until B's playlist comes the two cases are the same requests. The first promise demands a replacement, and in the second case that destroys 1.1 s for good.

So the copy is kept durably, and replaces the stub when B's playlist comes, before that is published. No viewer who follows the playlist gets the stub.
If B dies between its segment and its playlist, the stub stays, and the only playlist that lists it gives its true length.
