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

## When an input has gone

The manual promises that an input has gone once it has ended, or has missed three segments (RE12). It also promises that no failure of a server harms a stream (W7). After an outage the two conflict.
One front may send three segments and an end before the other's first retry. Or both send an end, each with a restart queued behind it. Either way the first promise ends a stream that always had a running encoder.

So RE12 holds as it stands, except [while a backlog may be arriving](../bugs/live-video/two-restarts-end-a-stream.md). An end then waits for the usual silence, which is 5 s with segments of 2 s.
An earlier rule let no three segments count as missed if they came within two target durations. That was wider than it had to be, and is gone.

An encoder that has yet to put anything is no input. If the other stops within the very first segment, its requests are those of a whole, short stream. So its end is published, until the first playlist that is further ahead.

## Why a stub needs both playlists

The manual once promised that an encrypted stub gives way as soon as its own playlist has come (RE5 and RE23). That contradicts the promise that no encoder shortens the other's segment (W7).
Let A put a stub of 1.5 s and a playlist that ends with it, and let B put some bytes under the same name. They may be 2 s of a still picture, or a stub of 0.4 s at a higher rate.
They are encrypted, so until B's playlist comes the two cases are the same requests. The first promise demands a replacement, and in the second case that destroys 1.1 s for good.

So the copy is kept durably, and replaces the stub when B's playlist comes, before that is published. No viewer who follows the playlist gets the stub.
If B dies between its segment and its playlist, the stub stays, and the only playlist that lists it gives its true length.
