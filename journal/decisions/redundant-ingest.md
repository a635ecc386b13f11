# Redundant encoders, and blocking reloads

**The contest has been [removed](no-contest.md).** Blocking reloads and compression stay. The rest describes the releases up to `ef3e5266`.

## The problem

With two ffmpegs 3 s apart, a playlist's newest segment went 0 1 0 2 1 3 2. Stopping one replaced a segment of 101,896 bytes with a stub of 36,284, and ended the stream.
`If-None-Match: *` protects segments, but freezes the playlist. And `_HLS_msn` was ignored, so hls.js polled and stalled.

## Where it is decided

| option | |
|---|---|
| The gateway reads the key, and then puts it conditionally. | Two rounds for each write, retries whenever the encoders are in step, and nowhere to note that a loser is alive. |
| A table of channels, with an owner for each. | A channel has no name but a guess from its path, and every write would depend on a row that other keys share. |
| **A contest in each key's own row.** | Chosen. A decision needs that row and the catalog. A key elsewhere pays one byte in its row's encoding. |

The voters never see bytes, so the gateway sends a summary with the write: a playlist's window, or a segment's frames. The voters decide whether the prefix is redundant.
So a gateway with an old catalog cannot overwrite a winner: its playlist has no summary, and loses. At first it then answered 409. Now the refusal itself tells it that the prefix is redundant.
A stored playlist has none either if it is older than the mode, or comes from a restore. At first any input could replace that, and so take it back. Now its gateway reads and compares the two, and puts conditionally.
A loser is a refusal that names the winner, and so frees its bytes, takes no position, and is remembered by its write id like any other.

## The rules that were dropped

None of these was measured. Each was given up for a case in which it fails.

- **One owner, replaced after 1.5 target durations of silence.** The playlist then stands still for longer than a segment, where a low-latency viewer has a second of buffer.
  Letting the furthest ahead win needs no timeout. The price is that playlists alternate between encoders, which must be locked anyway for their segments to.
- **The first complete PUT always wins.** A stopped encoder's stub is a complete PUT. Between locked encoders it even comes first every time, since it ends early.
  Size does not show a stub: in the test with ffmpeg, the stub is encoded at a far higher quality. Durations need the init segment's timescale. Frames can be counted from the segment alone, as it passes.
- **A standby's deletes are ignored.** The owner's `-remove_at_exit` would still empty the other's window. So a key counts the inputs that have put it.
- **Refusing every playlist that goes back, and no more.** After a restarted encoder has taken over, the one with the longer window would be locked out for a window's length, or for ever in an event playlist.
  And of two encoders that stop together, the one behind could never end the stream. So the gateway merges those two cases, and the voters judge the result again.

One wrong guess showed in the first test with real servers: only a playlist that could be parsed counted as a sign of life. One empty playlist from the spare then let the other end the stream.

## Three stubs that still got through

A second reader stopped one of two ffmpegs, 0.3 s apart, half a second into a segment, with two sets of three servers.

| case | what a viewer got | now |
|---|---|---|
| Low-latency DASH, and the followed encoder stops. | A clean end after 16,534 of 56,645 bytes, with `max-age=3600`. Later viewers got the stub whichever encoder stopped. | A segment with fewer frames than its predecessor gives way to uploads that are still arriving. |
| HLS with `omit_endlist`. | Only the end had kept a stub's playlist out. So it was published, and its viewer got 12,408 of 59,784 bytes. | A playlist that ends with its shortest segment needs a second input's word. |
| An empty segment, put by hand. | It had no count of frames, and so was never replaced. | It has 0. |

For the first, every upload could wait for its rival. But each segment would then end at the pace of the slower encoder. Comparing with the predecessor costs one lookup before the commit.
A segment that both encoders cut short, as at an advertisement, is delayed by 0.1 s and the gap between them.

The same runs found nothing wrong with 600 reads that raced a commit, 14 odd ranges, a revocation, a graceful stop of either server of a stream, or reloads of a playlist with a BOM and CRLF.

## Blocking reloads

The playlist's edge could be stored at each put. But it is parsed when it is read, so that copies, uploads in parts and old objects work too, and ordinary writes pay nothing.
A server keeps each version's outline and gzip in a cache of 32 MiB. The parser is our own, of a few tags: a library's would not keep unknown lines in place when a playlist is merged.

Only viewers get gzip. Go's HTTP client asks for it unbidden, and an S3 client would then compare a weak tag with an MD5.

nginx polls its cache's lock every 500 ms, which made 20 waiting readers take 313 ms instead of 60. With no lock it would collapse nothing. A lock that times out after 20 ms collapses prompt answers, and lets the others wait at the origin.
[The figures](../../docs/low-latency.md#delays) are with that.

Through a front, the HLS playlists of ffmpeg's DASH muxer came 1 to 3 s late, depending on the directory's name. A server that also had the next segment's upload held the playlist back for that,
until the front tried another server. A front orders playlists itself, so now it says so, and the server does not wait.

## Expiry by suffix

S3's filters have no suffix. An element `<Suffix>` would be the plain way, but SDKs drop elements that they do not know. Reading the rules with boto3, adding one and writing them back would then widen the rule, and delete the init segments.
A rule's ID survives that, as it does for `seconds:`, so the suffix is there.

## Every run of the delays

In `examples/low-latency/run`, hls.js and dash.js play about 1.1 s behind the encoders. Nearly all of that is the players' own buffer. Of five runs on a busy machine, four had no stall and stayed within 1.2 s, through both kills. In the fifth, hls.js stalled for 0.5 s in the seconds after the encoder's, and was up to 1.53 s behind.

`benchmarks/reload-delay --dir /dev/shm` times the origin's share: from when two encoders have a part of 100 kB, through its PUT, the playlist's PUT and a blocking reload, to the part's last byte at each of 20 viewers.
Five servers on tmpfs, the proxies and the clients shared five cores of a busy machine, with the tests' build. Each cell has every run's figure.

| viewers read through | killed | median, ms | p99, ms | slowest, ms |
|---|---|---|---|---|
| a server |  | 31, 33, 34, 33 | 188, 186, 102, 60 | 192, 231, 105, 63 |
| a front |  | 28, 41, 36, 37 | 80, 92, 82, 74 | 104, 144, 146, 115 |
| HAProxy |  | 36, 50, 41, 40 | 69, 144, 69, 69 | 73, 147, 90, 76 |
| the example cache and HAProxy |  | 52, 49, 46, 45 | 87, 74, 86, 68 | 143, 77, 119, 73 |
| a front | the encoder that is 20 ms ahead | 53, 45, 49, 40 | 91, 79, 161, 55 | 96, 87, 165, 57 |
| a front | the leader | 37, 32, 37, 28 | 115, 68, 77, 48 | 121, 90, 81, 52 |

## How it works now

### Details that the manual leaves out

- nginx cannot wake the viewers that share one fetch. It looks at its cache's lock twice a second. So the example lets each viewer wait at the origin after 20 ms, and shields the origin only from those who come later.
- An HLS playlist whose last segment is shorter than all its others may end with a stub, so it is ignored until another input has got as far, or none is publishing.
