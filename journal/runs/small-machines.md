# What limits 25 small machines

**What holds now.** The finding stands: with one server on each machine, bursts on the links limit `live`, and the processors do
not. The choice at the end does not. [Packers are gone](../decisions/packers.md), [the round interval follows the load](../decisions/beat.md), and
[a queue in front of each link](../decisions/link-queue.md) deals with the bursts.

## The problem

On [separate machines](earlier-figures.md#separate-machines-second-round) the second round missed most of its figures, and the 64 KiB mix
had a longer tail than before. We had only inferred that the links were the limit. This entry has the profile, and two settings tried against it.

The machines were 25 servers and 12 clients of 4 cores each, at `dd866fc`. Each run had a fresh cluster, 3 s of warm-up and 6 s measured. No answer was wrong.

## The profile

We sampled every server's whole machine at 499 Hz, in one run of each workload. These machines have no network card: a tunnel process and the kernel's
virtual sockets carry their traffic, on the same four cores.

| | `live`, 450 MB/s | `live`, 225 MB/s, 8 down | mix, 8,000 writes/s | ten sets, mix, 3,000 | 64 KiB writes, 25,000/s offered |
|---|---|---|---|---|---|
| p99 of writes, ms | 192 | 336 | 211 | 770 | 3,883; 16,941/s delivered |
| idle, % of all samples | 64 | 65 | 44 | 38 | 32 |
| the servers, % of the rest | 49 | 51 | 56 | 65 | 61 |
| the tunnel and the kernel's workers, % of the rest | 49 | 48 | 42 | 34 | 37 |
| the median server's sending, MB/s: mean; busiest 200 ms | 159; 295 | 141; 323 | 202; 270 | 114; 224 | 127; 207 |
| the busiest 200 ms of any server, MB/s | 413 | 410 | 293 | 328 | 310 |
| cores lost to the host, on the worst machine | 1.4 | 2.0 | 0.9 | 0.9 | 1.8 |

- **`live` is limited by its bursts on the links.** The processors are two thirds idle, but at a segment boundary some server sends 410 MB/s. A program
  that does nothing but send and sync reaches 385 on such machines. With eight down, half the rate gives the same bursts, since fewer servers send larger shares.
- **Small writes are limited by the most starved machine.** The median machine has a quarter of its time to spare, but the worst loses up to half of its cores
  to its host, and it takes 4% of the requests.
- **Ten sets are limited by the processors.** The median machine is 94% busy in its busiest 200 ms, and the worst 100%. [Ten servers on a machine batch less than one](../decisions/ten-sets.md).
- **No function of the server's own takes 3%.** The largest single cost is the kernel's clearing of fresh pages, at 2 to 6% of the busy time, and 14% under writes alone.

## Two settings

The three settings took turns. The second run of the defaults was the profiled one.

| p99, ms | mix: writes | mix: reads | `live`: writes | `live`: 4 MiB writes | `live`: median read |
|---|---|---|---|---|---|
| defaults | 287 / 211 / 173 | 181 / 133 / 112 | 291 / 192 / 266 | 582 / 261 / 332 | 42 / 44 / 45 |
| beats of 8 ms, for Raft and for packs | 193 / 205 / 207 | 116 / 165 / 161 | 266 / 191 / 170 | 346 / 264 / 243 | 31 / 24 / 28 |
| no packers (`forward_bytes = 0`) | 136 / 158 / 145 | 106 / 139 / 118 | | | |

A shorter beat lowers the median read of `live` by 15 ms, and its tails overlap those of the default. **Packers are what lengthened the mix's tail.** At this rate
the extra hop adds a tenth to the bytes that a server sends, and a packer's turn makes them burstier: 270 MB/s in the busiest 200 ms, against 218.

So we thought of giving up on packers at a lower load. But where processors are the limit the result is the reverse. This is the same mix, with 25 servers on one idle
32-core machine and the data on tmpfs, for 4 s in turns:

| | writes/s delivered | write p99, ms | CPU-seconds a GB |
|---|---|---|---|
| packers | 7,971 / 7,962 / 7,959 | 169 / 79 / 84 | 42.1 / 39.6 / 39.5 |
| none | 7,604 / 7,596 / 7,785 | 305 / 322 / 305 | 42.2 / 43.1 / 42.2 |

## The choice

At the time we kept packers, with a beat of 20 ms; [they have since gone](../decisions/packers.md), and [the beat follows the load](../decisions/beat.md). Real storage machines have links many times faster than these, and the aim is a cluster of many sets, where packers matter most.
One set on links of under about 4 Gbit/s was told to turn forwarding off.

## A mistake in measuring

Our first attempt reported thousands of false 404s, all `NoSuchBucket`. Its script started each load generator before the previous cluster had been replaced, so the
generator made its bucket in a cluster that was then deleted. We corrected the script and discarded those runs.
