# A queue in front of each link

**What holds now.** Whatever a server sends waits in one queue, which is paced at the link's rate and serves the oldest request first. A reader waits in a second
queue before it asks for bytes, and tells their holders its rank. A segment of over 1.5 MiB is split into as many as four packs, so that its bytes cross two links
at once. Cut-through is gone. [Performance](../../docs/performance.md) has the result.

The entry is in the order of the work. The first half missed the limits and reached a wrong conclusion about the inbound queue; [the second](#finding-the-tail) says why.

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

## The inbound queue, which we built and wrongly removed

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

## The largest segments, at first

They missed 250 ms at any load on these machines, where the median 4 MiB put took 170 to 190 ms. We timed 150 of them inside the gateway, at 171 MB/s:

| ms | median | 90% | 98% | the least possible |
|---|---|---|---|---|
| the body arrives | 71 | 119 | 175 | 35 |
| coding and checksums | 13 | 23 | 31 | |
| the parity and the upper layers leave | 45 | 48 | 67 | 44 |
| the record is ordered | 26 | 40 | 49 | |

The tail is in the arrival, and it was the same at 114 MB/s (67, 124, 189). We did not find its cause then. These guesses did not help:

- **BBR's estimate of the bandwidth.** With CUBIC on the servers, or on the clients too, the arrival took 70 and 68 ms.
- **Page faults in fresh buffers.** With the allocator never returning memory, coding still took 14 ms.
- **Smaller packs would hide the arrival.** With packs of 2 MiB and 1 MiB the median put took 189 and 170 ms, but the median get rose from 135 to 185 and 193.
- **A bound on the receive window would keep uploads from crowding the link.** It made them slower (above).

The rough prototype that this design came from had a put p99 of 289 ms on the same machines at 171 MB/s, and 770 for the largest segments; our next run had 249 and 346.

## Finding the tail

Totals had told us nothing, so we logged the phases of every 4 MiB request, in the client and in the gateway, and listed the slowest ten with whatever else their server was doing.
We also read the drop counters of the links. These runs were of `slow-links` at 190 MB/s, on one machine that was busy with other work, at a raised priority. Each is a single run.

- The slow uploads were all in the burst at the start of a period, and they shared the inbound link with reads.
- A read asked 13 holders at once. Their fragments arrived at 13 times the link's rate, and overflowed its 20 ms buffer (TCP incast): 1,676 drops in one run.
- An upload is one connection that begins in slow start, and needs about six round trips for 4 MiB. Behind a full buffer, each took 25 ms. This step is our inference.
- Under BBR a few fetches took 360 ms with nothing else going on. They went with CUBIC, but they also went once nothing was dropped, so we left the choice to the kernel.

| ms | drops | 4 MiB put: median, 90%, 98% | 4 MiB get | the body's arrival, 98% |
|---|---|---|---|---|
| as it was (`bd80ce7`) | 1,676 | 133, 219, 300 | 101, 188, 274 | 180 |
| with CUBIC everywhere, as in the next three rows | 713 | 130, 206, 265 | 90, 164, 268 | 155 |
| segments split into packs of 1 MiB | 491 | 114, 178, 270 | 94, 166, 221 | 212 |
| reads wait for the inbound link | 0 | 128, 181, 224 | 90, 136, 169 | 129 |
| both | 0 | 105, 148, 197 | 90, 156, 220 | 155 |
| both, with BBR again | 0 | 112, 163, 203 | 90, 147, 187 | 142 |

**Why the inbound queue now pays.** The first one also made uploads wait for their turn, by not reading their sockets. This one never delays an upload: it counts its bytes, like those of shares,
and gives reads what is left. We did not run the two side by side, so that difference is our explanation and not a measurement. The first was also judged by the p99 of single runs on noisier machines.

**Why small packs now pay.** In the first trial a download fetched its first pack alone, and then two at a time, each with the head start of a small request. Now it asks for the first 4 MiB at once, with the whole request's
rank, and sends the first pack on while the others arrive. Cut-through could send only the plain fragments early, whereas a small pack's parity leaves early too. It also needed its own argument that a pack's id never gets
other bytes. The split uses the path that large values had already, so `cut_through.rs` is gone; `bd80ce7` is the last version with it.

**The holders must know the rank.** Without it a fragment of a small pack queued at its holder as a new, small request. At 230 MB/s the p99 of the 4 MiB gets was then 307 ms, and with the rank in the request it was 205.

**A small write no longer waits for the queue that it passed.** Its shares never queued, but their acknowledgements were read only once the queue had emptied.

## On separate machines again

These were 25 other machines behind links of 1 Gbit/s, with runs of 16 s at 190 MB/s. The switches were temporary. [The raw results](../../benchmarks/results/separate-machines.txt) have every run.

| | runs | put p99 | 4 MiB put p99 | its median | 4 MiB get p99 | TCP retransmissions |
|---|---|---|---|---|---|---|
| as it is now | 4 | 220 to 243 | 209 to 251 | 136 to 145 | 198 to 219 | 199 to 245 |
| no inbound queue | 2 | 239 and 255 | 301 and 305 | 147 and 154 | 251 and 281 | 944 and 968 |
| no split | 1 | 246 | 289 | 194 | 247 | 398 |
| a shared pack's head start is for 3 times its size, not once | 1 | 240 | 279 | 147 | 225 | 364 |
| a head start of 5, not 4 | 1 | 245 | 360 | 146 | 209 | 228 |
| a slack of 3, not 2 | 1 | 246 | 216 | 144 | 219 | 283 |
| 3 ms of work left to the kernel, not 4, at `link_mbit = 1040` | 1 | 230 | 232 | 148 | 221 | 296 |

The first two differences are beyond the noise, and the others are not. On links that were not held, splitting took the median 4 MiB put from 94 to 77 ms in one pair of runs, so segments are split whether or not the link is paced.

**What the split costs.** A 4 MiB segment has four extents in the index instead of one, four rows in the pack table until it is merged, and four times the messages. In `live` that concerns one segment in 21, which adds a tenth
to the number of packs. A cold read of such a segment may need four seeks, since merging does not promise to keep its extents together.

## What limits fast links

On links of about 3.5 Gbit/s the limit is the processors. At 11,000 writes a second of `mix-64k`, `perf` on the leader gave 43% of four cores to the server, 31% to the virtual network and disk, and 25% idle.
At 630 MB/s of `live`, the median machine was busy for 2.1 cores and the busiest for 2.6, and the bursts are 1.75 times the mean. The server's own profile is flat: no function has more than 6% of its time, and the largest are page clearing,
wake-ups, copying and MD5. We tried three things against it, in single runs:

- Pacing at 3 Gbit/s changed nothing at 420 MB/s (4 MiB put p99 245 ms against 249).
- An allocator that keeps its pages for 10 s saved 3% of the CPU, and the limits were still missed, at 630 MB/s and at 11,000 writes a second.
- [Packers](packers.md) save an eighth of the CPU, and made the main job slower on separate machines.

The remedy is to move fewer bytes. With [requests routed by key](load-balancers.md), a new value is read from the memory of the server that took it.

The steps of this mechanism are in [the design](../../docs/design/load.md#a-link).
