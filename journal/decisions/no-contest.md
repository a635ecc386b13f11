# Removing the contest between redundant encoders

## The problem

[Under a redundant prefix](redundant-ingest.md), two encoders wrote the same keys, and the voters chose between their writes. A write that lost got 200 all the same.
Six known issues of `ef3e5266` came from that, and models that tested it found five more:

- An encoder that restarted at another resolution got 200 for its new init segment, which was dropped. Its segments were published under the old one.
- Filling a gap changed a listed segment's URI, and a takeover changed its discontinuity number. Either stopped hls.js for good.
- A mirror served a stub for an hour, which its source served with `no-cache`.
- The losing copies of thumbnails stayed as hidden uploads. A bucket with 0.5 MB of objects refused 0.2 MB more under a quota of 1.1 MB.

The requests do not say whether a silent encoder is dead, or whether a name is a late copy's or a new show's. Each fix refined a guess, and since the guesses were rules of the replicated state, each needed a new level.

## The options

| option | |
|---|---|
| Fix the eleven. | `s3/src/media` had doubled to 3,200 lines under such fixes, and the last one caused the first failure of hls.js. |
| One pure function over both inputs. | A dead encoder and a delayed one still look alike, so any automatic end comes too early or never. |
| **A directory for each encoder, and players that choose.** | Chosen. HLS and DASH both provide for it. The window is stored twice, and a client that reads one playlist does not fail over. |

A single stream can be made outside the store, by a client that follows the log and writes a third directory. A wrong guess there destroys nothing. [`join`](join.md) is that client.

## What stays, and until when

The voters' rules are in `core/src/model/migration/contest`. Logs of levels 11 and 12 are replayed by them, and an old server may propose their records until the raise.
Only what readers asked of a contest was deleted, and the two planted flaws. `state/machine/contests.rs` reads and writes their rows.

A new server refuses a token's write under such a prefix before it reads the body. Its catalog may be behind, and the write then reaches the voters as one with no summary.
If it wins, the key has its bytes. If it loses, the refusal is a 409, since no code is left that turns one into 200.

At first that refusal ignored write ids. A front whose attempt an old server had stored, but not answered, repeated it at a new one and passed on the 409. In the other order, the old server stored what had been refused.
So a write with an id is now called off in the log first, and one that has been decided gets that answer. The refusal is `CalledOff`, since an old server would turn `Duplicate` into 200.

## The check at a start

| option | |
|---|---|
| Exit whenever the catalog shows such a prefix. | One command to an old server would stop every new one. |
| Join, read the current catalog, and then exit. | A voter has then written, and a cluster of level 11 has raised itself. The first voters to exit also take the others' majority. |
| Look at the index's checkpoint. | It is wrong in the usual case, in which `--off` has just been run. |
| **A voter replays its whole log in memory. Any other server looks at its first catalog.** | Chosen. The entries beyond the commit index count, since that index lags on disk. |

It costs a second replay at each start below level 13. A voter that was down during `--off` exits although the cluster has no such prefix, and its message says what to do. One that missed the prefix starts, and refuses the writes.

## Freeing the hidden uploads

Searching from the prefixes would miss some, since `--off` leaves them, and so does a value that has become an old version. A hidden upload is the only kind with no headers, so all uploads are searched.
The raise searches 1,024 rows, and leaves a task for the next page in the queue of part GC. The leader already proposes records until that queue is empty, so this needs no new record, timer or field of the metadata.

## The players

The example's first manifest had two relative base URLs, and dash.js 5.3.0 never asked for the second: it reads only the first relative one of an element. With absolute ones it moved at once.
ffmpeg's own manifest cannot be the channel's, since it names one directory. One that finds segments by the clock never changes, so it is written once.

In two runs on four cores of a busy machine, both players were 1.1 s behind. When their encoder was killed, hls.js stalled for 0.65 and 0.63 s, and dash.js not at all, since its transfer broke at once.
hls.js gives a blocking reload only 0.8 target durations, so it moves before the server's 503. With no repeats, a late encoder could have used up a player's last choice. So the survivor was frozen for 6 s: both players stalled for 5 s, and went on.

## Tests

`each_put_of_two_tokens_is_served_as_it_was_sent`, the two tests of `examples/low-latency/run`, `core/tests/state/end_of_contests.rs`, and the scenario `a_power_cut_after_the_raise_leaves_no_hidden_upload_and_all_else`.
`tests/interop/last_release_redundant_prefixes.rs` runs the last release's program beside this one, and has the voters compare their indexes.
