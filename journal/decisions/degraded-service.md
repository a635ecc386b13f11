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

With twelve down, 10 MB/s were held before and after. **At 30 MB/s, which is more than the links allow, both collapsed.** Two causes were then found by reading: a gather was refused after a second without memory, and a refusal made the gateway send everything again. With both mended it still collapsed: 3 MB/s were stored, and 100 bytes were sent for each.

## Overload with twelve down

**The changes in this section were [withdrawn](#why-they-were-withdrawn),** and [the turnstile](turnstile.md) has since ended the collapse. They are kept as [a patch](../patches/degraded-service-tried.patch).

Sampling each link's bytes, in both directions, showed what reading had not. There were three causes, each hidden by the one before. The links have 250 Mbit/s, 30 MB/s are offered for 16 s, and clients repeat a request for 40 s.
These are single runs on six crowded cores. A segment needs about 17.8 bytes sent for each: 12 for its shares, and the rest for three reads.

| | MB/s stored | bytes sent for each | failed |
|---|---|---|---|
| `ddca9a6` | 1.0 | 288 | 643 |
| with 1 | 1.3, 1.7 | 75, 67 | 588, 583 |
| with 1 and 2 | 1.5 | 71 | 46 |
| the same, and `request_timeout_ms` halved | 5.0, 14.2 | 34, 20 | 253, 7 |
| with all three | 13.3 | 20.9 | 0 |
| with the fourth too, in a test build | 15.2 | 19.6 | 0 |

1. **Admission counted the values' bytes, and the links carried 13 times as many.** A gateway began by admitting 20 s of its link's work, and its limit stopped falling at 3 s. So the limit was capped at half a second of a known link, while a byte costs more than three. Fan-out's timer stopped counting the link queue, its parts lasted as long as a request, and they kept the write's place in the queues. Weighting each request instead was rejected, since that would also shed on fast links.
2. **Refused bodies filled the inbound links.** Clients send a body before they see the 503, and 45,000 quick refusals took two thirds of all 13 links. Refusals were spaced so that their bodies took a tenth of a known link, but none was kept back for more than 2 s. With 4 s, the clients' own timeouts fired instead. This also applied to a healthy set. [The brake](overload.md#quick-refusals-and-the-brake-again) was built at the same time. By arithmetic its 750 ms are too short here, where 300 MB were waiting to be sent again.
3. **One reader kept its own link full,** and every write needs every server. When its fragments were a second late it asked all 13 for their shares, each as large as the pack, which made the next fragments late. It was made to read its own share first, and to ask only as many others as that level needs.

The simulator then showed a fourth, behind 40 Mbit/s: two packs outlasted the first attempt's second, and the saved hedge budget sent a third of all shares again. So that attempt was given the time that the link takes for four packs, up to 3 s.

The links would allow 22 MB/s. Links whose rate is unknown got neither 1 nor 2.

### Why they were withdrawn

The cap refused light loads, and an encoder that does not retry loses each refused segment. It charged a gateway's own link for the bytes that fan-out spreads over all 13, so behind 250 Mbit/s only about 1.1 MB could be in flight.
Here segments of 0.5 MB reach one gateway together, three times, 2 s apart, with twelve of 25 down. These are single runs on six crowded cores.

| segments refused | `16c6663` | with the changes | without them |
|---|---|---|---|
| 6 at a time, behind 250 Mbit/s | 0 of 18 | 4 | 0 |
| 16 at a time | 0 of 48 | 34 | 0 |
| the same, a second after 150 clients had flooded it | 7 of 48 | 5 | 0 |
| 16 at a time, behind 1 Gbit/s | 0 of 48 | 12 | 0 |
| the same after the flood | 4 of 48 | 0 | 0 |

No build refused segments that came evenly, or any of these with all 25 up behind 1 Gbit/s. Holding refusals for 2 s also repeats the brake's work, and delays an encoder's next segment.
The other changes were never measured without those two. A next attempt should lower the limit only once writes have proved to be late. `sim/src/scenarios/degraded.rs` has the load that it must not shed.

## The main job

[The latest runs](../runs/main-job.md#the-last-runs-with-failures) had 32 idle cores.

Behind 250 Mbit/s, at a quarter of the rates that are asked of 1 Gbit/s, so the limit is 1,000 ms. The servers' timers were not stretched.

| worst p99, ms | `16c6663` | new, before that withdrawal |
|---|---|---|
| eight down, 21 MB/s, just after they were killed | 1,008 | 1,466 |
| eight down, 34 MB/s | 1,458 | 922 |
| twelve down, 10 MB/s | 387 | 315 to 397 in four runs, and once 1,065 |

With [the turnstile](turnstile.md), `benchmarks/failures job --job-mbit 250` gave these single runs, on six cores at a raised priority. The rates are in MB/s for each Gbit/s.

| worst p99, ms | `16c6663` | new |
|---|---|---|
| eight down, 85 | 967 | 831 |
| 110 | 680 | 778 |
| 136 | 1,122; 3,064 in a busier minute | 938 |
| 170 | 3,260 in that minute | 1,098 |
| twelve down, 40 | 356 | 340 |
| 50, the first with segments of 4 MiB | | 1,802 |

So with eight down the new build holds 136 where the old holds 110. **That is 1.24 times, and the aim was 1.6.** The slowest class is the put of 4 MiB, whose 13 MB of shares take 450 ms of its gateway's link by themselves.
In the busier minutes the old build also collapsed at 85 and 110, with its cores full.

## Cold reads

A fast client that has to wait gets up to eight chunks ahead, once it has read 16 MiB. With servers down, a volume of which it will read half is decoded once.

| a GET of 1 GB | `16c6663` | new |
|---|---|---|
| healthy | 187 MB/s | 220 MB/s |
| eight down | 135 MB/s | 111 MB/s |
| bytes read from drives for each, with eight down | 4.05 | 1.08 |

Only the last row is free of the machine's load. The first two also timed the client's touching 1 GB of new memory, which is slow on this virtual machine. With a client that keeps nothing, the same servers gave 236 MB/s just after they had started,
and 592 the second time; with eight down, 386 and 397. Nothing was cached: each byte was read from the drives again.
