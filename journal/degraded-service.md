# Writes and cold reads while many servers are down

`benchmarks/failures degraded cold` measures both. These are single runs of 25 servers on five cores of a crowded machine.

## The spare layer

With eight down, the spare layer for a straggler makes shares a quarter larger. It was measured at `16c6663`, behind 250 Mbit/s, by setting `slack` to 0. The straggler is paused for 0.3 s in every 2 s.

| worst p99, ms | with it | without |
|---|---|---|
| 21 MB/s | 664 | 549 |
| 34 MB/s | 1,835 | 840 |
| 21 MB/s beside the straggler | 664 | 541 |

So there is none from seven down. Two later runs beside the straggler gave 561 and 750 ms, so that row is within the noise.

## Keeping acknowledgements

A second attempt used to send everything again. It now keeps the acknowledgements, and the shares that are still on their way, unless a server has retracted. Sending again after a timeout is paid from the hedge budget, or waits for half of the request's time.
The first version took a server that had stored less than it was sent for one that had yet to answer, and never sent it anything again. Review found that.

With twelve down, 10 MB/s were held before and after. **At 30 MB/s, which is more than the links allow, both collapsed.** Two causes were then found by reading: a gather was refused after a second without memory, and a refusal made the gateway send everything again. With both mended **it still collapses:** 3 MB/s are stored, and 100 bytes are sent for each. The cause is not known.

## Cold reads

A fast client that has to wait gets up to eight chunks ahead, once it has read 16 MiB. With servers down, a volume of which it will read half is decoded once.

| a GET of 1 GB | `16c6663` | new |
|---|---|---|
| healthy | 187 MB/s | 220 MB/s |
| eight down | 135 MB/s | 111 MB/s |
| bytes read from drives for each, with eight down | 4.05 | 1.08 |

Only the last row is free of the machine's load. The aims of 500 and 400 MB/s have not been shown.
