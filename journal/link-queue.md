# A queue in front of each link

Whatever a server sends waits in one queue, which is paced at the link's rate and serves the oldest request first. What it receives is not queued.
[Performance](../docs/performance.md) has the result.

## The problem, and how we knew

On 25 machines with links of 1 Gbit/s, `80c4248` missed the limits of `live` at every rate that we tried, down to 38 MB/s, with its processors mostly idle.
`live` needs about 8.1 bytes sent for each byte written: 2.3 as shares, and nearly two for each of its three reads. At 114 MB/s the servers sent 12.3, and repaired
312 MB although nothing had failed.

The load comes in bursts. In a burst the kernel shares a link equally among some fifty connections, so every request finishes at about the time of the last.
The server then took its own busy link for slow peers, and [sent more](hedge-budget.md).

## How we measured

All runs here were on the same 25 servers and 7 clients, virtual machines of 4 cores, with each server held to 1 Gbit/s each way. Each is a single run of 14 s on a new cluster,
with the switches of `ef9d467` or its parents. A cell is a p99 in ms. Only about 105 segments of a run have 4 MiB, so their p99 is the second slowest, and equal runs differ by
100 ms and more. The column for their median is steadier.

| `live` | put | get | 4 MiB put | its median | 4 MiB get |
|---|---|---|---|---|---|
| **190 MB/s:** everything on | 234 | 204 | 326 | 191 | 313 |
| no queue | 373 | | 553 | | |
| `link_mbit = 900` | 240 | | 410 | | |
| the rate measured, not given | 248 | 205 | 385 | | 287 |
| no cut-through | 251 | | 344 | 209 | |
| no inbound queue | 222 | | 338 | | |
| **171 MB/s:** a head start of 1 times a request's own time | 222 | 203 | 389 | 175 | 293 |
| of 2 times, as in the rows below | 225 | 206 | 332 | 173 | 301 |
| of 4 times | 219 | 200 | 274 | 176 | 236 |
| 6 ms of work left to the kernel, not 3 | 225 | 195 | 272 | 180 | 257 |
| small messages wait in their own connections | 237 | 213 | 348 | 177 | 334 |
| a busy gateway still serves new values | 245 | 219 | 395 | 193 | 311 |
| gateways serve values up to 0.4 MiB, not 1 | 240 | 226 | 360 | 175 | 360 |
| no cut-through | 243 | 213 | 348 | 209 | 305 |
| no inbound queue | 232 | 198 | 336 | 186 | 279 |
| clients' sockets have a receive window of 256 KiB | 289 | 186 | 508 | 257 | 240 |

The queue itself is the one large gain. Cut-through takes 20 to 35 ms off the median of the largest writes. The other gains are about as large as the noise
of a p99, but two seemed to show in a count. Without the path for small messages, 2,262 covers were late and took further layers, against 725. With busy gateways still serving, 2,560 were.
Later runs showed that this count varies as much between equal runs, from 1,014 to 4,051, so those two gains are not proved.
We chose a head start of 4, on a single run. Four later pairs of runs showed no difference between 3 and 6 ms of work, and we kept 6.

## The inbound queue, which we built and removed

A server can also pace what it receives, by delaying its requests for fragments and its reads from clients' sockets. That is in `ef9d467`. Switching it off changed
nothing at 171 and 190 MB/s (above), or at 380 MB/s (put p99 823 ms with it and 901 without, at the same goodput). Beside an import it was worse with it: 332 ms against 283.
In four later alternating pairs at 171 MB/s, the put p99 was 247 to 299 ms with it and 261 to 317 without.
Most of what arrives is shares, which nobody asks for. We did not measure a server that repairs under load, where it might still pay.

## Where a new value is read from

A new value used to be read from its gateway's memory, in one message, and a large one was streamed from there. Three readers of a 4 MiB segment then take 100 ms of that one link, just after
its shares have taken 80. The same bytes from 13 fragments load 13 links for 8 ms each. So only values of up to 1 MiB are asked of their gateway, and streaming is gone.

## Measuring the link's rate

Ordinary traffic shows only that a link is at least as fast as that traffic. An estimate from it would also confirm itself, since a paced link never carries more than the estimate. So a server
probes: it asks its peers for about 9 MB at once, and counts the result only if the replies queued on the way. The best of the last four probes counts, because anything else on the link or the
processors can only make a probe too slow. Three quarters of all probes read 987 to 1,068 Mbit/s, and the lowest 256.

The probe measures the inbound direction and paces the outbound, so an asymmetric link needs `link_mbit`. A probe's cost does not grow with the cluster, since it stays within a set.

## What limits the largest segments

They miss 250 ms at any load on these machines, where the median 4 MiB put takes 170 to 190 ms. We timed 150 of them inside the gateway, at 171 MB/s:

| ms | median | 90% | 98% | the least possible |
|---|---|---|---|---|
| the body arrives | 71 | 119 | 175 | 35 |
| coding and checksums | 13 | 23 | 31 | |
| the parity and the upper layers leave | 45 | 48 | 67 | 44 |
| the record is ordered | 26 | 40 | 49 | |

The tail is in the arrival, and it was the same at 114 MB/s (67, 124, 189). We did not find its cause. These guesses were wrong:

- **BBR's estimate of the bandwidth.** With CUBIC on the servers, or on the clients too, the arrival took 70 and 68 ms.
- **Page faults in fresh buffers.** With the allocator never returning memory, coding still took 14 ms.
- **Smaller packs would hide the arrival.** With packs of 2 MiB and 1 MiB the median put took 189 and 170 ms, but the median get rose from 135 to 185 and 193.
- **A bound on the receive window would keep uploads from crowding the link.** It made them slower (above).

The rough prototype that this design came from had a put p99 of 289 ms on the same machines at 171 MB/s, and 770 for the largest segments; our next run had 249 and 346.
