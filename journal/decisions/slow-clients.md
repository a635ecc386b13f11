# Slow clients

**What holds now.** A download's fetched bytes wait in read-ahead buffers, which this entry calls the *shelf*. When memory runs
low, those that have been untouched for longest are evicted, and are fetched again if their client gets that far. While memory for
writes is scarce, a slow upload sends what it has as a short pack. One client's part of all this memory was
[limited later](exhaustion.md).

## The problem

A download held its portions until its client had taken them: up to 8 MiB of the 128. So 16 stalled downloads of a
film, or 32 of a segment, made a server refuse everybody. Uploads had the same fault. Each kept what had arrived of a
pack, and none is admitted once 64 MiB are taken. Both tests in `tests/cluster/slow_clients.rs` failed.

## Downloads

| option | why not |
|---|---|
| Cut off clients below some rate | Slow viewers are the job. |
| Always fetch a little at a time | A fresh segment would take many messages in place of one. |
| Start small, and grow with the pace | The same, since the pace is not known before the first fetch. |
| Give bytes back after a fixed time | Memory then depends on how fast clients arrive. It also refetches, and exposes a download to a delete, when memory is plentiful. |
| **Reclaim the least recently touched, when memory is low** | |

We built only the last (`node/src/read/read_ahead.rs`). Two things had to come with it.

**What the HTTP library has been handed cannot be taken back,** and any slice keeps its whole buffer. Always handing
it copies would tax every read. So a quarter of the memory is handed out without a copy, as all of it was before, and beyond
that clients get copies of 32 KiB. Where viewers are slow they will have that quarter, and fast readers pay for copies.

**A client that has lost bytes must ask for fewer,** or each 32 KiB would cost a fetch of 4 MiB. It gets half of what it
has taken since its loss (`node/src/read/download.rs`). That needs no clock, which matters because socket buffers make
a steady viewer look like bursts and stalls. The first fetch is still whole, so a slow viewer of an uncached segment can
cost a little over twice its bytes inside the cluster (a projection).

The price is that a segment which is deleted during a slow download can now be cut short, as only larger values could.

## Uploads

These bytes cannot be fetched again. Spooling them to the local disk would need its own accounting of space, and its
own recovery. But a large value already leaves pack by pack, and nothing needs those packs to be full. So while over
half the memory is taken, an upload that has been filling a pack for a second spills it short, and gives back what it
had reserved ahead. A spill is at least 64 KiB, and more as the value's extents mount.

At first a spilled pack kept the buffer that had been allocated for the whole value, for as long as it was recent.
Shrinking it first took the server from 836 MiB to about 560.

## What we measured

Five servers on tmpfs, on a 32-core machine with a load average of 14 to 52. All slow clients go to one server, arrive
over ten seconds, and have 1,400-byte TCP segments and 64 KiB receive buffers. Their bytes were verified.
Meanwhile one fast client moves 4 MiB at a time through the same server. Two runs each, alternating; a third of each,
with the fast client starting later, served as many slow ones.

| | slow clients served | fast requests served | their median, ms | RSS, MiB |
|---|---|---|---|---|
| 2,000 viewers at 200 KB/s, of 200 segments of 4 MiB: before | 32, 32 | 149 of 157, 144 of 153 | 8, 6 | 320, 303 |
| after | 2,000, 2,000 | 310 of 310, 377 of 377 | 7, 7 | 575, 581 |
| 500 uploads of 2 MiB at 100 KB/s: before | 51, 52 | 11 of 32, 11 of 33 | 51, 41 | 547, 550 |
| after | 500, 500 | 297 of 297, 304 of 304 | 17, 17 | 560, 543 |
| 1,000 such uploads: after (one run) | 974 | 252 of 257 | 19 | 623 |

Without slow clients, throughput varied threefold between runs of one build, so here is the servers' CPU time, with
the preloading in it. Three runs each, alternating.

| | before | after |
|---|---|---|
| `live --rate 200`, seconds | 47, 36, 38 | 35, 45, 38 |
| cached 64 KiB reads, seconds a GB | 3.3, 4.0, 3.3 | 3.5, 3.3, 3.9 |
| cached 4 MiB reads, seconds a GB | 0.63, 0.54, 0.63 | 0.79, 0.55, 0.62 |
| the same with too little memory to pin, so that all is copied | 1.01, 0.71, 0.57 | 1.46, 0.76, 0.78 |

Only the last row shows a difference through the noise.

Later, on a quiet machine with 25 servers, `1a24d6c` in turn with `34524be`:

| | before | after |
|---|---|---|
| `live` at 400 MB/s, put p99 in ms | 133 / 137 / 162 | 132 / 148 / 160 |
| 128 readers of 4 MiB, MB/s | 5,237 / 5,262 / 5,600 | 5,339 / 5,810 / 5,491 |
| 1,024 readers, which is overload, MB/s | 4,708 / 4,725 / 4,659 | 4,225 / 4,930 / 4,947 |
| their p99, s | 2.4 / 2.8 / 2.5 | 3.6 / 3.6 / 3.4 |

So the fast path is as it was, and only the tail of an overload is longer.

## What is left

- A slow upload holds up to 64 KiB and a second of its bytes, so a server has room for somewhat under a thousand.
  One client could take all of that, until it was [shared fairly](exhaustion.md).
- A value that spilled has several extents. Like any such, it is read from its fragments and not cached.
- Each open batch, and so each upload that has spilled, adds a few bytes to its gateway's records.
- The shelf knows who was touched last, not who is slow. In a crowd that wants over two thirds of the memory (some twenty
  segments at once), fast clients lose bytes too, and fetch them again in small steps. The last table has what that costs.
  They are not cut short, since a dead pack stays for a second: with that set to nothing,
  `a_crowd_of_fast_downloads_is_not_cut_short_by_overwrites` fails.
- The kernel's send buffers are outside every budget. We did not try `TCP_NOTSENT_LOWAT`.
