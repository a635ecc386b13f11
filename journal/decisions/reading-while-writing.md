# Reading a segment while it is written

**What holds now.** Under a streamed prefix, a GET that misses its key follows a put that is still arriving, through any server. It is all soft state beside the write, which is unchanged.
[The manual](../../docs/streaming.md) has the rules, and [the last section](../../docs/design/writes-and-reads.md#a-read-of-an-upload) the steps.

## The problem

In a chunked PUT of 2 s, the first chunk reached its reader after 1.9 s. So low-latency DASH, and HLS parts that are byte ranges, gained nothing.
The aim was 20 ms at the median and 50 ms at p99, with servers 2 ms apart, and no promise weakened for any other read.

## Options

Only the chosen ones were built. The others were judged on paper.

| question | chosen | not chosen |
|---|---|---|
| How does a reader find the gateway? | The gateway announces to F+1 voters that the key chooses, and a reader asks any one of them. That is 13 small messages a second for each upload in a set of 25. | A Raft record for each upload would put a commit before the first chunk, and need its own garbage collection. Telling every server grows with the cluster. Telling two voters fails when reader and gateway disagree on who is alive. |
| How do the bytes travel? | Each reader's server pulls them, with one request that always waits at the gateway. It names an offset, so loss and repeats do no harm. | Pushing saves nothing while chunks are over a round trip apart, and needs windows and acknowledgements. A pack for each chunk would cost a sync on every server, and extents for ever. |
| What of a slow reader, or too little memory? | The bytes are evicted, and readers take the rest from the committed value. | Keeping them lets stalled readers fill the memory. Breaking those readers turns a full budget into errors. |
| Which of two redundant uploads is followed? | The first that was announced. The other waits up to 0.5 s before it commits. | Without that wait, locked encoders race at every segment's end, and the followed one would lose about half the time. |
| What do balancers do? | They pass on the prefixes that were streamed when the file was printed, and the command says that those uploads get one attempt. Only chunked ones pass: one that states its length is whole already, and would lose its repeat for nothing. | Buffering by default would undo `bucket stream` without a word. It was `--buffer-streams`, until [this choice was reversed](../bugs/live-video/streamed-put-has-one-attempt.md). |

## What was not obvious

- **"It committed" is not enough for a clean end.** A gateway that is paused just after proposing still offers its upload, when the value may have been committed, seen and deleted. A later read would end cleanly with it.
  So a reader learns the current position before its first byte, and the commit must come after that, or still be the key's value. `StreamDeletedValue` plants the omission, and `streaming_a_deleted_value_is_caught` finds it.
- **The first chunk costs a linearizable read,** and later ones half a round trip. A viewer that has been waiting has seen the key absent already, but without that read a lagging server could show it an upload that began after its bucket was closed.
- **HAProxy held each chunk for 432 ms** at the median, over its hops, against 2 ms with `option http-no-delay`. nginx took 1.5 ms and the front 2 ms. Those are single runs with three servers and chunks of 5 kB.
- **ffmpeg 5.1 asks for `bytes=0-`.** Against a mock server, a 206 with `/*` made it say "moov atom not found". A 200 with `Accept-Ranges` made it read all of a 4 s segment before its first frame, against 0.2 s without. The first version sent that header.
- **Our own ordering held playlists back.** Servers and fronts made a playlist wait for the segments that it names, which for byte-range parts is the whole segment.
- **An upload that waits for its commit is silent too.** The rule that ends a frozen loser's stream at first ignored that, and could have taken a slow write's own value for its rival's.
- **A stalled reader kept 2 KiB of the budget,** through its tape's fixed cost, until its test waited for the gauge to reach 0.
- **A wrong guess:** a p99 of 50 ms on idle servers looked like delayed acknowledgements. It was the allocator's huge pages: on this virtual machine the first touch of one took 20 ms at the median, and up to 162 ms.
  Later chunks had a p99 of 21 to 114 ms in five runs with them, and of 15 and 16 ms in two without.

## Figures

`benchmarks/chunk-delay` times 3,000 deliveries of chunks of 50 kB, to viewers that wait at other servers, 2 ms apart. These runs had three cores, which compilers were using too, the tests' build, tmpfs and no huge pages. Each cell is the median and p99, in ms.

| servers | `live` beside it | all chunks | a segment's first | later ones |
|---|---|---|---|---|
| 5 | 23 MB/s, half of the 47 that a search had just found | 3.3, 39 | 18, 48 | 3.1, 14 |
| 5 | the same | 3.2, 28 | 16, 33 | 3.0, 14 |
| 5 | the same | 3.2, 27 | 15, 39 | 3.1, 12 |
| 25 | none | 5.0, 35 | 24, 49 | 4.6, 17 |
| 2 × 5 | 50 MB/s | 10, 232 | 107, 351 | 9.1, 58 |
| 25 | 25 MB/s | 38, 796 | 447, 1,120 | 31, 600 |

The last two miss the aim. Their peaks were not measured, but their cores were saturated: the script's own timer was 15 and 41 ms late at p99.
First chunks are a tenth of all, so the overall p99 is that of a linearizable read, and it is that which must get faster.

## On an idle machine

With 25 servers on 32 cores, 2 ms apart and beside 400 MB/s of `live`, three runs of `336eed51` gave 3.1 ms at the median, and 21.0, 18.1 and 22.9 ms at p99. A segment's first chunk took 14 to 16 ms at the median, and its end 36 to 38.

The steps of this mechanism are in [the design](../../docs/design/writes-and-reads.md#a-read-of-an-upload).
