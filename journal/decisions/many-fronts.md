# Many fronts behind slow links

**What holds now.** A server declines a costly segment if its backlog has grown since the client last heard. The leader of 16 servers or more gets no segment. A read's hedge waits for its server's backlog. A front runs on the servers' loops. [The design](../../docs/design/steering.md) has the steps.

## The problem

Behind 1 Gbit/s the steering generator held `live` at 368 MB/s with a p99 of 222 ms, and [four fronts gave 1,028](steering-among-starved-servers.md#figures), in one run each.

**That gap did not come back.** The same front gave 266 to 438 ms, and the generator 196 and 412. The load leaves only 4 or 5 of 32 processors idle in each burst, and the fronts take 3.8 on average. In the old run the host took about four.
So it was most likely short of processors. That is an inference, since it kept no record of idle time, as `benchmarks/slow-machines` now does. On separate machines fronts were no worse than the client.

## What is left of the gap

We ran the crate `steering` against a fluid model of 25 links, with `live`'s sizes and times and no processors. Its constants were set so that one client gives about the measured figure. These are means of six seeds, and **a model's figures.**

| p99, ms | worst class | PUT of 4 MiB | GET of 4 MiB |
|---|---|---|---|
| one client | 238 | 229 | 227 |
| four fronts | 273 | 267 | 269 |
| with declines | 261 | 242 | 254 |
| with later hedges of reads | 278 | 276 | 248 |
| with both | 248 | 240 | 230 |

- **Backlogs are stale.** One of four fronts hears from a server every 20 ms or so, and meanwhile another may put 4 MiB there. Two such values at one server make the p99. Only the server knows, so it declines, before the body is sent.
- **Hedges are in vain.** A front takes a busy server for a stalled one, since it sees a quarter of its answers. The hedge then fetches the value over the same link.

These changed nothing in the model, or made it worse: comparing 6 or 25 servers in place of 3, leaving out the drag or the lag, a larger margin for relaying, and timing bodies at the front.

The leader was not in the model. On separate machines it answered soonest, and so sent 369 MB/s where the median server sent 170. Sparing it costs one server's part of the capacity, so a smaller cluster does not.

## Figures

`benchmarks/slow-machines --mbit 1000 --rates 368 --seconds 10 --warmup 4`, on an idle machine of 32 processors. Three clusters each served four variants of one build, in different orders. No request failed, and no answer was wrong.

| | worst p99, ms | p99 of playlists' PUTs, ms | bytes sent for each |
|---|---|---|---|
| four fronts, as before | 438, 297, 266 | 282, 201, 192 | 5.23 to 5.29 |
| on the loops, and no more | 532, 251 | 368, 213 | 5.22, 5.30 |
| **now** | **243, 216, 322** | 181, 163, 234 | 5.15 to 5.18 |
| now, but the leader gets segments | 254 | 197 | 5.14 |
| now, but with no declines | 303 | 184 | 5.13 |
| the generator steers, as before | 196 | 125 | 5.21 |
| the same, now, as its cluster's first load | 412 | 264 | 5.17 |

So fronts met the limit of 250 ms in two runs of three, and in none before. The ranges overlap, and these runs cannot tell what each rule gains. The 412 is not explained.

`--delay 2 --rates 200 --faults none stall --seconds 12 --warmup 3` has three servers stall, and the leader among them in one spell of four:

| worst p99, ms | healthy | stalling | ratio | the fronts' cores |
|---|---|---|---|---|
| four fronts, as before | 66 | 142 | 2.2 | 1.70 |
| now | 74, 108 | 154, 156 | 2.1, 1.4 | 1.35, 1.52 |
| the generator steers | 64 | 135 | 2.1 | |

The host took 0.9 processors during the 108. **So the aim of 2 is just missed, as by the client, and nothing here changed that.** The worst class is the PUT of 4 MiB, whose p99 is the second slowest of about a hundred. It is hedged at about 70 ms, and the copy needs 48 more.
To do better, a front must learn of a stall before the put is late.

## What a front costs

The loops save a fifth at 200 MB/s (above), and nothing at 368 (3.95 cores against 3.8). With HTTPS on both sides, GETs of 512 KiB took 1.83 and 1.65 core-seconds a GB against 2.05 and 2.22, on two cores of a crowded machine. PUTs took 3.4 and 3.1 against 3.3 and 3.8. **The aim of 1.5 is missed.**
On a calmer machine GETs took 1.91 and 2.03 against 2.24 to 2.38, and PUTs 3.4 and 3.8 against 3.4 to 3.6.
The figure for PUTs, like that of `benchmarks/http-cost`, leaves the load's own few reads out of the bytes.

An idle front with HTTPS on both sides adds 0.66, 0.45 and 0.74 ms to the median GET of 1 KiB, and 1.12, 1.01 and 0.99 ms to that of 512 KiB. The aim is 1. That is three runs of `benchmarks/http-cost`'s idle loads, on four cores of a shared machine. The loops did not change it.

In a profile of the large GETs, system calls take 39%, copies in the process 16%, and the cipher 14%. Next would be to decrypt in place, as the servers do among themselves.

| tried | |
|---|---|
| the loops' thrift | It saved nothing. |
| [reading 64 KiB at a time beneath TLS](../patches/front-tls-read-ahead.patch), where `rustls` reads 4 | 3.8, 4.5 and 5.2 core-seconds a GB for PUTs against 7.0, 4.9 and 4.8, at a load of 110. On a calmer machine, 3.6 to 4.2 against 3.4 to 3.6. That shows no gain, so it is not merged. The other figures for PUTs over HTTPS were taken with it. |
