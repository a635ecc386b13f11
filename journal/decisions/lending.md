# Writing with twelve down

**What holds now.** With F or F−1 servers down, a gateway sends each survivor only one Kth of a large pack. The survivors fetch
the rest from each other and code their own shares, which spreads the bytes over all links. The code calls this *fan-out*, and
this entry *lending*. It is on by default, and `cluster up` turns it off because it only adds work on loopback.

**Problem.** With 12 of 25 away, each survivor must keep the whole pack. That much cannot be helped. But the gateway sent
all 12 copies itself: 48 MiB for one segment, over 120 ms of its link, while the other links idled. `live` missed its limits
at 60 MB/s, where the links as a whole were under half full.

Over loopback this cannot be seen, so we wrote `benchmarks/slow-links`, which gives each server on one machine a link of its own.

## The options

| | the busiest link sends, for each byte | all links | what else |
|---|---|---|---|
| the gateway sends every share | 12 | 12 | |
| a chain or a tree of servers | 1 to 4 | 12 | each hop waits for the whole pack, unless that is streamed |
| cut the segment into small packs, and hand each to another server | about 2 | 13 | the value has many extents for life, and is read without the cache |
| **lend each server a thirteenth; each borrows the rest, and codes its own share** | 2 | 12 | two more round trips; the pack is coded 13 times |

The first and the last were built. The last changes nothing that is stored, and a server still answers only for a share on
its own disk, so the cover rule is untouched. If any step fails, the next attempt sends shares as before.

## The runs

`live` with 12 down, at `6be3f0a`; put p99 in ms, with `lending_bytes` turned off and on alternately. No answer was wrong.

| | MB/s | sending | lending |
|---|---|---|---|
| links of 2.5 Gbit/s, on one machine | 40 | 344 / 352 / 352 | 190 / 171 / 145 |
| | 80 | 456 / 485 / 469 | 232 / 204 / 197 |
| four sets of starved 4-core machines, one pair of runs each | 60 | 422 / 283 / 281 / 469 | 340 / 218 / 266 / 215 |
| | 110 | 696 / 412 / 553 / 4,358 | 5,734 / 420 / 444 / 494 |
| links of 100 Gbit/s, on one machine | 150 | 245 / 144 / 150 | 256 / 194 / 292 |

Behind slow links the rate within the limits went from under 40 MB/s to at least 80, and the median write from about 125 ms
to 35. At 100 a draft of it missed them (278 to 307 ms). On the separate machines lending was better in each pair at 60 MB/s, but met the
limits in only two of four. At 110 each way fell behind once. Every survivor must take in every byte, so no delivery can
go much beyond that.

Where links are free it is worse, since it only adds work. **So it is on by default, and `cluster up` turns it off.**

## What we left

These figures are from that draft, behind links of 2.5 Gbit/s.

- **Eleven down is now worse than twelve** at some rates: 342 ms at 80 MB/s, in one run. A server would there have to borrow
  twice what it keeps, and lending would wait for a straggler that the cover can do without.
- Small packs are still sent directly: a threshold of 1 MB spared, in place of 4 MiB, gave 284 ms against about 305 in one run, and
  10 MB gave 362. A lent pack costs about 170 requests, so we kept the higher threshold for machines where those are dear.
